# One member on one machine. See README.md in this directory.
name: ringvet

x-member: &member
  image: ringvet
  build:
    context: ..
    dockerfile: deploy/Dockerfile
  user: ${MEMBER_USER:-1000:1000}
  volumes:
    - ${MEMBER_DIRECTORY:?set it to the absolute path of the directory that holds kit/}:/member
  init: true
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]

x-service: &service
  <<: *member
  restart: unless-stopped
  stop_grace_period: 60s
  logging:
    driver: local

services:
  replica:
    <<: *service
    profiles: [replica]
    command: [replica, run]
    ulimits:
      nofile: 65536
    # The replica and its etcd member listen on the ports in replica.toml.
    network_mode: host

  bank:
    <<: *service
    profiles: [bank]
    command: [bank, run]

  # For single commands: docker compose run --rm cli doctor
  cli:
    <<: *member
    profiles: [cli]
    network_mode: host
