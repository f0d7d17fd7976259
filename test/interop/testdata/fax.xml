<?xml version="1.0"?>
<!-- A fax machine that places or answers one call. The caller changes to T.38, and both accept any number of re-INVITEs for that. -->
{{define "sdp"}}
      Contact: <sip:fax@[local_ip]:[local_port]>
      Content-Type: application/sdp
      Content-Length: [len]

      v=0
      o=fax 1 {{if .}}2{{else}}1{{end}} IN IP4 [media_ip]
      s=-
      c=IN IP4 [media_ip]
      t=0 0
{{- if .}}
      m=image {{.}} udptl t38
      a=T38FaxVersion:0
      a=T38FaxUdpEC:t38UDPRedundancy
{{else}}
      m=audio [media_port] RTP/AVP 0
{{end}}
{{- end}}
{{define "ok"}}
      SIP/2.0 200 OK
      [last_Via:]
      [last_From:]
      [last_Call-ID:]
      [last_CSeq:]
{{- end}}
{{define "request"}}
      Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch]
      From: <sip:+12025550150@[local_ip]>;tag=fax
      To: <sip:[service]@[remote_ip]>[peer_tag_param]
      Call-ID: [call_id]
      Max-Forwards: 70
{{- end}}
<scenario name="fax">
{{if .Port}}
{{range $i, $port := .Offers}}
  <send retrans="500"><![CDATA[
      INVITE {{if $i}}[next_url]{{else}}sip:[service]@[remote_ip]{{end}} SIP/2.0{{template "request"}}
      CSeq: 1{{$i}} INVITE{{template "sdp" $port}}
  ]]></send>
  <recv response="100" optional="true"/>
  <recv response="200" rrs="true"/>
  <send><![CDATA[
      ACK [next_url] SIP/2.0{{template "request"}}
      CSeq: 1{{$i}} ACK
      Content-Length: 0
  ]]></send>
{{end}}
{{else}}
  <recv request="INVITE"/>
  <send><![CDATA[{{template "ok"}}
      [last_To:];tag=fax{{template "sdp" ""}}
  ]]></send>
{{end}}
  <label id="faxing"/>
  <recv request="ACK" optional="true" next="faxing"/>
  <recv request="INVITE"><action>
    <ereg regexp="m=image [0-9]+ udptl t38.*a=T38FaxUdpEC:t38UDPRedundancy" search_in="body" check_it="true" assign_to="offer"/>
    <log message="fax was offered [$offer]"/>
  </action></recv>
  <send next="faxing"><![CDATA[{{template "ok"}}
      [last_To:]{{template "sdp" (or .Port "[media_port]")}}
  ]]></send>
</scenario>
