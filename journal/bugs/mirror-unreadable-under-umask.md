# Under a strict umask, a web server could not read a mirror

Status: fixed

An independent model tester of deployments saw nginx answer 403 for a mirror that was written under umask 077.

**Cause.** The files got mode 0644 whatever the umask, but the directories followed it.

**Fix.** Each directory that `mirror` creates gets at least mode 0755. An existing one keeps its mode.

**Cost.** None.

**Test.** `TestMirrorIsReadableByAWebServerUnderAnyUmask` in `cmd/petrel`.
