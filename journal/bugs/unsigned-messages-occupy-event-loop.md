# Unsigned messages occupied the event loop

Status: fixed

An independent model tester of privacy sent decisions with 520,000 empty amendments. Each took the event loop up to 0.71 s, so four peers could bring an operator close to the silence timeout.

Agreement hashed decisions, forks, proposed values and seals before it checked their lengths. It now checks every count and each amendment's form first, and verifies a fork's signatures before comparing its values. Confirmations have a count limit too. A message within the limits still costs hashing in proportion to its size. Valid messages pay one more validation of their amendments (not measured). The flood was not repeated with real processes.

Test: `TestOversizedSealsAreRefusedBeforeHashing` in `internal/machine/replica`. Its messages allocated 17 to 28 MB each before the fix, and under 64 KiB now.
