version: "2"
run:
  build-tags: [mutants]
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocritic, intrange, misspell, nilerr, revive, rowserrcheck, unconvert, unparam, usestdlibvars, wastedassign]
  exclusions:
    presets: [std-error-handling]
  settings:
    depguard:
      rules:
        one-door-to-etcd:
          files: ["$all", "!**/internal/store/**"]
          deny:
            - {pkg: go.etcd.io, desc: only internal/store talks to etcd}
        independent-lab:
          files: ["**/internal/lab/**", "**/audit/**"]
          deny:
            - {pkg: stayline/internal/call, desc: the lab shares no logic with the server}
            - {pkg: stayline/internal/lease, desc: the lab shares no logic with the server}
            - {pkg: stayline/internal/media, desc: the lab shares no logic with the server}
            - {pkg: stayline/internal/server, desc: the lab shares no logic with the server}
            - {pkg: stayline/internal/sip, desc: the lab shares no logic with the server}
            - {pkg: stayline/internal/takeover, desc: the lab shares no logic with the server}
        pure-calls:
          files: ["**/internal/call/**", "!$test"]
          deny:
            - {pkg: stayline/internal/clock, desc: a call takes its time from Env}
            - {pkg: stayline/internal/store, desc: a call asks for a save through Effects}
formatters:
  enable: [gofmt]
