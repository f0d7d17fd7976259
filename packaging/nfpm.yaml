name: stayline
arch: ${ARCH}
version: ${VERSION}
version_schema: none
section: comm
priority: optional
maintainer: Stayline project
description: |
  Clustered phone server that keeps calls alive when a server dies
  Registers SIP phones, connects calls, relays their audio and writes one record for each.
license: Apache-2.0
depends: [adduser]
recommends: [ca-certificates]
umask: 0o022
contents:
  - {src: dist/stayline, dst: /usr/bin/stayline}
  - {src: packaging/stayline.service, dst: /lib/systemd/system/stayline.service}
  - {src: packaging/alerts.yaml, dst: /usr/share/doc/stayline/alerts.yaml}
  - {src: packaging/fail2ban.conf, dst: /usr/share/doc/stayline/fail2ban.conf}
  - {src: packaging/hook-aws, dst: /usr/share/doc/stayline/hook-aws}
  - {src: docs/, dst: /usr/share/doc/stayline, type: tree}
  - {src: scenarios/, dst: /usr/share/stayline/scenarios, type: tree}
  - {src: CHANGELOG.md, dst: /usr/share/doc/stayline/CHANGELOG.md}
  - {src: README.md, dst: /usr/share/doc/stayline/overview.md}
  - {src: LICENSE, dst: /usr/share/doc/stayline/copyright}
  - {dst: /etc/stayline, type: dir}
scripts:
  postinstall: packaging/postinst
  preremove: packaging/prerm
  postremove: packaging/postrm
