<?xml version="1.0"?>
<!-- A carrier that places or answers one call, accepts any number of re-INVITEs, and waits to be hung up on. -->
{{define "sdp"}}
      Contact: <sip:carrier@[local_ip]:[local_port]>
      Content-Type: application/sdp
      Content-Length: [len]

      v=0
      o=carrier 1 1 IN IP[media_ip_type] [media_ip]
      s=-
      c=IN IP[media_ip_type] [media_ip]
      t=0 0
      m=audio [media_port] RTP/AVP 0
      a=rtpmap:0 PCMU/8000
{{end}}
{{define "ok"}}
      SIP/2.0 200 OK
      [last_Via:]
      [last_From:]
      [last_Call-ID:]
      [last_CSeq:]
{{- end}}
{{define "request"}}
      Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch]
      From: <sip:{{.From}}@[local_ip]>;tag=carrier
      Call-ID: [call_id]
      Max-Forwards: 70
{{- end}}
<scenario name="carrier">
{{if .Calls}}
  <send retrans="500"><![CDATA[
      INVITE sip:[service]@[remote_ip] SIP/2.0{{template "request" .}}
      To: <sip:{{or .To "[service]"}}@[remote_ip]>
{{- if .CalledParty}}
      P-Called-Party-ID: {{.CalledParty}}
{{- end}}
{{- if .Identity}}
      Identity: {{.Identity}}
{{- end}}
      CSeq: 1 INVITE{{template "sdp"}}
  ]]></send>
  <recv response="100" optional="true"/>
  <recv response="180" optional="true"/>
  <recv response="183" optional="true"/>
  <recv response="200" rrs="true"/>
  <send><![CDATA[
      ACK [next_url] SIP/2.0{{template "request" .}}
      [last_To:]
      CSeq: 1 ACK
      Content-Length: 0
  ]]></send>
{{else}}
  <recv request="INVITE"><action><log message="carrier got an INVITE"/></action></recv>
  <send><![CDATA[{{template "ok"}}
      [last_To:];tag=carrier{{template "sdp"}}
  ]]></send>
{{end}}
  <label id="talking"/>
  <recv request="ACK" optional="true" next="talking"/>
  <recv request="BYE" optional="true" next="ending"/>
  <recv request="INVITE"><action><log message="carrier got a re-INVITE"/></action></recv>
  <send next="talking"><![CDATA[{{template "ok"}}
      [last_To:]{{template "sdp"}}
  ]]></send>

  <label id="ending"/>
  <send><![CDATA[{{template "ok"}}
      [last_To:]
      Content-Length: 0
  ]]></send>
  <nop><action><log message="carrier got a BYE"/></action></nop>
</scenario>
