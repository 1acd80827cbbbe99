# Runs the operator in the volume's directory "main". See "Containers" in docs/deployment.md.
services:
  petrel:
    image: localhost/petrel:${PETREL_VERSION:-0.5.0}
    command: [operator, run, --dir, /var/lib/petrel/main]
    # The operator must see its clients' own addresses, which published ports can hide.
    # A reverse proxy and Prometheus on the host also reach it on loopback this way.
    network_mode: host
    volumes:
      - state:/var/lib/petrel
    restart: unless-stopped
    stop_grace_period: 30s
    read_only: true
    tmpfs: [/tmp]
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
    # Equal limits disable swap. Swap or a core dump would write the key share and permutations to disk.
    mem_limit: 8g
    memswap_limit: 8g
    ulimits:
      core: 0
      nofile: 65536

volumes:
  state:
    name: petrel-state # Independent of the directory that holds this file.
