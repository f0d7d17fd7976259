version: "2"
run:
  build-tags: [mutants, open]
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocritic, intrange, misspell, nilerr, revive, rowserrcheck, unconvert, unparam, usestdlibvars, wastedassign]
  exclusions:
    presets: [std-error-handling]
    rules:
      - {linters: [unparam], text: 'ledger\.Done\) is always nil'} # Every command has an answer.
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
            - {pkg: stayline/internal/cluster/lease, desc: the lab shares no logic with the server}
            - {pkg: stayline/internal/media, desc: the lab shares no logic with the server}
            - {pkg: stayline/internal/server, desc: the lab shares no logic with the server}
            - {pkg: stayline/internal/sip, desc: the lab shares no logic with the server}
        base-stands-alone:
          files: ["**/internal/base/**"]
          list-mode: lax
          allow: [stayline/internal/base]
          deny:
            - {pkg: stayline/, desc: base knows nothing of the product's parts}
        parts-below-the-server:
          files: ["**/internal/call/**", "**/internal/cluster/**", "**/internal/media/**", "**/internal/sip/**", "**/internal/store/**", "!$test"]
          deny:
            - {pkg: stayline/internal/node, desc: the node wires the parts together}
            - {pkg: stayline/internal/operation, desc: operation sits on top of the parts}
            - {pkg: stayline/internal/server, desc: the server drives the parts}
        product-without-its-proofs:
          files: ["**/internal/**", "!**/internal/lab/**", "!**/internal/sim/**", "!$test"]
          deny:
            - {pkg: stayline/internal/lab, desc: the product does not depend on what tests it}
            - {pkg: stayline/internal/sim, desc: the product does not depend on what tests it}
        pure-calls:
          files: ["**/internal/call/**", "!$test"]
          deny:
            - {pkg: stayline/internal/base/clock, desc: a call takes its time from Env}
            - {pkg: stayline/internal/store, desc: a call asks for a save through Effects}
formatters:
  enable: [gofmt]
