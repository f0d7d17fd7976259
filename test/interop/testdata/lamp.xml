<?xml version="1.0"?>
<!-- A feature server that says how many messages a mailbox has. -->
<scenario name="lamp">
  <send retrans="500"><![CDATA[
      NOTIFY sip:[service]@{{.Domain}} SIP/2.0
      Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch]
      From: <sip:voicemail@[local_ip]>;tag=pbx
      To: <sip:[service]@{{.Domain}}>
      Call-ID: [call_id]
      CSeq: 1 NOTIFY
      Max-Forwards: 70
      Event: message-summary
      Content-Type: application/simple-message-summary
      Content-Length: [len]

      Messages-Waiting: yes
      Voice-Message: {{.Count}}/0
  ]]></send>
  <recv response="200"/>
</scenario>
