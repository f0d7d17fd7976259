components:
  schemas:
    Agent:
      additionalProperties: false
      properties:
        agent:
          type: string
        idle_since:
          description: The end of its last queue call or offer, or its last change of status.
          format: date-time
          type: string
        name:
          description: That of its phone.
          type: string
        queues:
          items:
            type: string
          type:
            - array
            - "null"
        state:
          enum:
            - idle
            - ringing
            - busy
            - wrap_up
            - missed
            - unavailable
          type: string
        status:
          enum:
            - in
            - out
            - paused
          type: string
        tenant:
          type: string
      required:
        - tenant
        - agent
        - queues
        - status
        - state
      type: object
    AgentChange:
      additionalProperties: false
      properties:
        status:
          enum:
            - in
            - out
            - paused
          type: string
      required:
        - status
      type: object
    BlindTransfer:
      additionalProperties: false
      properties:
        party:
          description: The extension of the phone that gives the call away. It is needed only if the call has two of the tenant's.
          type: string
        to:
          description: What that phone would dial.
          type: string
      required:
        - to
      type: object
    Call:
      additionalProperties: false
      properties:
        answered:
          type: boolean
        epoch:
          format: int32
          minimum: 0
          type: integer
        from:
          type: string
        id:
          type: string
        owner:
          type: string
        parties:
          description: Who is in the call besides from and to, such as the phone that has answered for a number.
          items:
            type: string
          type:
            - array
            - "null"
        sip_call_id:
          type: string
        started_at:
          format: date-time
          type: string
        stranded:
          description: Its owner gives no sign of work and no server has taken it over, so it has no audio and may be over.
          type: boolean
        tenant:
          type: string
        to:
          type: string
      required:
        - id
        - tenant
        - owner
        - epoch
        - from
        - to
        - sip_call_id
        - started_at
        - answered
        - stranded
      type: object
    CallRecording:
      additionalProperties: false
      properties:
        at:
          description: When the file begins.
          format: date-time
          type: string
        call_id:
          type: string
        from:
          type: string
        gaps:
          description: The stretches in which the file lacks speech, or may if the reason is doubt.
          items:
            $ref: "#/components/schemas/ListedGap"
          type:
            - array
            - "null"
        id:
          type: string
        length_ms:
          format: int64
          type: integer
        lost_ms:
          description: The length of the gaps whose reason is lost.
          format: int64
          type: integer
        parties:
          description: The tenant's phones and outside numbers that were recorded.
          items:
            type: string
          type:
            - array
            - "null"
        tenant:
          type: string
        to:
          type: string
      required:
        - id
        - tenant
        - call_id
        - from
        - to
        - parties
        - at
        - length_ms
        - lost_ms
        - gaps
      type: object
    Change:
      additionalProperties: false
      properties:
        delete:
          items:
            $ref: "#/components/schemas/Ref"
          type:
            - array
            - "null"
        exported:
          type: boolean
        file:
          $ref: "#/components/schemas/File"
        move_numbers:
          type: boolean
        numbers:
          items:
            $ref: "#/components/schemas/NumberRow"
          type:
            - array
            - "null"
        phones:
          items:
            $ref: "#/components/schemas/PhoneRow"
          type:
            - array
            - "null"
        prune:
          type: boolean
        restored:
          type: boolean
        unfinished:
          type: boolean
      type: object
    Changed:
      additionalProperties: false
      properties:
        added:
          format: int64
          type: integer
        deleted:
          format: int64
          type: integer
        items:
          items:
            $ref: "#/components/schemas/Difference"
          type:
            - array
            - "null"
        updated:
          format: int64
          type: integer
        version:
          format: int64
          minimum: 0
          type: integer
        warnings:
          items:
            type: string
          type:
            - array
            - "null"
      required:
        - version
        - added
        - updated
        - deleted
        - items
      type: object
    Completeness:
      additionalProperties: false
      properties:
        complete_until:
          description: Every call that ended before this has its record. Ask before listing them. Only a restore, or an old disk that returns after members force, adds older ones.
          format: date-time
          type: string
      required:
        - complete_until
      type: object
    Difference:
      additionalProperties: false
      properties:
        action:
          type: string
        fields:
          items:
            type: string
          type:
            - array
            - "null"
        kind:
          type: string
        name:
          type: string
        owner:
          description: The tenant that has a number after the change.
          type: string
        tenant:
          type: string
      required:
        - action
        - kind
        - name
      type: object
    Draining:
      additionalProperties: false
      properties:
        addresses:
          format: int64
          type: integer
        calls:
          format: int64
          type: integer
        sounds:
          description: The calls of which it has recorded sound that the members have not taken yet.
          format: int64
          type: integer
      required:
        - addresses
        - calls
      type: object
    Emergency:
      additionalProperties: false
      properties:
        country_code:
          type: string
        number:
          type: string
        tenant:
          type: string
        trunks:
          items:
            type: string
          type:
            - array
            - "null"
      required:
        - number
        - trunks
      type: object
    ErrorDetail:
      additionalProperties: false
      properties:
        location:
          description: Where the error occurred, e.g. 'body.items[3].tags' or 'path.thing-id'
          type: string
        message:
          description: Error message text
          type: string
        value:
          description: The value at the given location
      type: object
    ErrorModel:
      additionalProperties: false
      properties:
        detail:
          description: A human-readable explanation specific to this occurrence of the problem.
          examples:
            - Property foo is required but is missing.
          type: string
        errors:
          description: Optional list of individual error details
          items:
            $ref: "#/components/schemas/ErrorDetail"
          type:
            - array
            - "null"
        instance:
          description: A URI reference that identifies the specific occurrence of the problem.
          examples:
            - https://example.com/error-log/abc123
          format: uri
          type: string
        status:
          description: HTTP status code
          examples:
            - 400
          format: int64
          type: integer
        title:
          description: A short, human-readable summary of the problem type. This value should not change between occurrences of the error.
          examples:
            - Bad Request
          type: string
        type:
          default: about:blank
          description: A URI reference to human-readable documentation for the error.
          examples:
            - https://example.com/errors/example
          format: uri
          type: string
      type: object
    File:
      additionalProperties: false
      properties:
        audio:
          additionalProperties:
            type: string
          type: object
        emergency:
          items:
            $ref: "#/components/schemas/Emergency"
          type:
            - array
            - "null"
        former_mailboxes:
          items:
            $ref: "#/components/schemas/FormerMailbox"
          type:
            - array
            - "null"
        former_tenants:
          additionalProperties:
            format: date-time
            type: string
          type: object
        routes:
          items:
            $ref: "#/components/schemas/Route"
          type:
            - array
            - "null"
        tenants:
          items:
            $ref: "#/components/schemas/Tenant"
          type:
            - array
            - "null"
        trunks:
          items:
            $ref: "#/components/schemas/Trunk"
          type:
            - array
            - "null"
      type: object
    FormerMailbox:
      additionalProperties: false
      properties:
        closed:
          format: int32
          minimum: 0
          type: integer
        extension:
          type: string
        reopens:
          type: boolean
        resets:
          format: int32
          minimum: 0
          type: integer
        tenant:
          type: string
      required:
        - tenant
        - extension
      type: object
    Forward:
      additionalProperties: false
      properties:
        always:
          type: string
        busy:
          type: string
        no_answer:
          type: string
        unreachable:
          type: string
      type: object
    Grant:
      additionalProperties: false
      properties:
        created_at:
          format: date-time
          readOnly: true
          type: string
        name:
          type: string
        read_only:
          type: boolean
        scopes:
          description: The only parts of the API that it reaches. Without write it is read-only.
          items:
            enum:
              - metrics
              - wallboard
              - listen
              - read
              - write
            type: string
          type:
            - array
            - "null"
        tenant:
          description: The only tenant that it can see.
          type: string
      required:
        - name
      type: object
    Group:
      additionalProperties: false
      properties:
        extension:
          type: string
        hours:
          $ref: "#/components/schemas/Hours"
        in_order:
          type: boolean
        members:
          items:
            type: string
          type:
            - array
            - "null"
        no_answer:
          type: string
        ring_s:
          format: int64
          minimum: 1
          type: integer
        voicemail:
          $ref: "#/components/schemas/Voicemail"
      required:
        - extension
        - members
      type: object
    Hours:
      additionalProperties: false
      properties:
        closed:
          type: string
        holidays:
          description: Such as 2027-04-02, 12-25 or 12-24..01-02.
          items:
            type: string
          type:
            - array
            - "null"
        open:
          description: Such as mon-fri 09:00-17:30.
          items:
            type: string
          type:
            - array
            - "null"
        time_zone:
          description: Such as America/Chicago.
          type: string
      required:
        - time_zone
        - open
        - closed
      type: object
    Identity:
      additionalProperties: false
      properties:
        id:
          description: The same for all nodes that share a secret.
          type: string
        level:
          description: The cluster's level.
          format: int32
          maximum: 255
          minimum: 0
          type: integer
        others:
          description: The id that a cluster would have if it were founded with any later secret of this one.
          items:
            type: string
          type:
            - array
            - "null"
      required:
        - id
        - level
      type: object
    Imported:
      additionalProperties: false
      properties:
        added:
          format: int64
          type: integer
        deleted:
          format: int64
          type: integer
        format:
          description: The system whose export the file is.
          type: string
        ignored:
          description: The columns that are left out.
          items:
            type: string
          type:
            - array
            - "null"
        items:
          items:
            $ref: "#/components/schemas/Difference"
          type:
            - array
            - "null"
        notes:
          description: The rows and settings that are left out.
          items:
            type: string
          type:
            - array
            - "null"
        preview:
          description: Of a dry run, for the import that follows it.
          type: string
        rows:
          format: int64
          type: integer
        updated:
          format: int64
          type: integer
        version:
          format: int64
          minimum: 0
          type: integer
        warnings:
          items:
            type: string
          type:
            - array
            - "null"
      required:
        - rows
        - version
        - added
        - updated
        - deleted
        - items
      type: object
    Issued:
      additionalProperties: false
      properties:
        created_at:
          format: date-time
          readOnly: true
          type: string
        name:
          type: string
        read_only:
          type: boolean
        scopes:
          description: The only parts of the API that it reaches. Without write it is read-only.
          items:
            enum:
              - metrics
              - wallboard
              - listen
              - read
              - write
            type: string
          type:
            - array
            - "null"
        tenant:
          description: The only tenant that it can see.
          type: string
        token:
          type: string
      required:
        - token
        - name
      type: object
    Leg:
      additionalProperties: false
      properties:
        attestation:
          type: string
        billable_ms:
          format: int64
          type: integer
        codec:
          type: string
        doubt_ms:
          format: int64
          type: integer
        jitter_ms:
          format: double
          type: number
        lost_packets:
          format: int64
          minimum: 0
          type: integer
        packets:
          format: int64
          minimum: 0
          type: integer
        party:
          type: string
        reported:
          $ref: "#/components/schemas/Reported"
        sip_call_id:
          type: string
        status:
          format: int64
          type: integer
        tenant:
          type: string
        trunk:
          type: string
      required:
        - trunk
        - sip_call_id
        - billable_ms
        - party
        - packets
        - lost_packets
        - jitter_ms
        - doubt_ms
      type: object
    ListedGap:
      additionalProperties: false
      properties:
        channel:
          enum:
            - caller
            - callee
            - both
          type: string
        length_ms:
          format: int64
          type: integer
        offset_ms:
          format: int64
          type: integer
        reason:
          enum:
            - pause
            - stop
            - hold
            - excluded
            - codec
            - lost
            - doubt
          type: string
      required:
        - offset_ms
        - length_ms
        - reason
        - channel
      type: object
    Lock:
      additionalProperties: false
      properties:
        locked:
          type:
            - boolean
            - "null"
      required:
        - locked
      type: object
    Mailbox:
      additionalProperties: false
      properties:
        extension:
          type: string
        greeting_ms:
          description: 0 if it has no greeting of its own.
          format: int64
          type: integer
        locked_until:
          description: Set while wrong PINs have locked it.
          format: date-time
          type: string
        new:
          format: int64
          type: integer
        saved:
          format: int64
          type: integer
        tenant:
          type: string
        tenant_quota_bytes:
          format: int64
          type: integer
        tenant_used_bytes:
          description: What all of the tenant's messages and greetings take.
          format: int64
          type: integer
      required:
        - tenant
        - extension
        - new
        - saved
        - greeting_ms
        - tenant_used_bytes
        - tenant_quota_bytes
      type: object
    Mark:
      additionalProperties: false
      properties:
        heard:
          type:
            - boolean
            - "null"
      required:
        - heard
      type: object
    Meeting:
      additionalProperties: false
      properties:
        locked:
          description: Only moderators may join. It ends with the meeting.
          type: boolean
        mixer:
          description: The server that mixes it.
          type: string
        parties:
          description: In the order in which they joined.
          items:
            $ref: "#/components/schemas/Party"
          type:
            - array
            - "null"
      required:
        - locked
        - parties
      type: object
    Member:
      additionalProperties: false
      properties:
        endpoint:
          type: string
        lacks_records:
          description: Why a member that is up does not hold every call record.
          type: string
        leads_ledger:
          description: It leads the ledger. That is the root's leader, but for 2 s after an election.
          type: boolean
        name:
          type: string
        role:
          enum:
            - leader
            - follower
            - down
            - joining
            - leaving
          type: string
      required:
        - name
        - endpoint
        - role
      type: object
    Menu:
      additionalProperties: false
      properties:
        dial_extensions:
          type: boolean
        extension:
          type: string
        greeting:
          type: string
        hours:
          $ref: "#/components/schemas/Hours"
        keys:
          additionalProperties:
            type: string
          type: object
        no_input:
          type: string
        retries:
          format: int64
          type: integer
        timeout_s:
          format: int64
          minimum: 1
          type: integer
      required:
        - extension
      type: object
    Message:
      additionalProperties: false
      properties:
        at:
          format: date-time
          type: string
        epoch:
          format: int32
          minimum: 0
          type: integer
        local:
          type: string
        node:
          type: string
        remote:
          type: string
        sent:
          type: boolean
        text:
          type: string
        transport:
          type: string
      required:
        - at
        - node
        - epoch
        - sent
        - transport
        - local
        - remote
        - text
      type: object
    Mute:
      additionalProperties: false
      properties:
        muted:
          type:
            - boolean
            - "null"
      required:
        - muted
      type: object
    NewCall:
      additionalProperties: false
      properties:
        from:
          description: The extension of the phone that is rung first.
          type: string
        tenant:
          description: A tenant's token needs none.
          type: string
        to:
          description: What that phone would dial.
          type: string
      required:
        - from
        - to
      type: object
    Node:
      additionalProperties: false
      properties:
        addresses:
          items:
            format: ip
            type: string
          type:
            - array
            - "null"
        admin:
          description: Where the node serves this API.
          type: string
        alive:
          type: boolean
        calls:
          format: int64
          type: integer
        draining:
          type: boolean
        incarnation:
          description: Missing unless the server is live.
          format: int64
          minimum: 0
          type: integer
        inherited:
          description: Those of its addresses that another server brought.
          items:
            format: ip
            type: string
          type:
            - array
            - "null"
        kernel_gate:
          type: boolean
        member:
          type: boolean
        name:
          type: string
        rack:
          type: string
        registrations:
          format: int64
          type: integer
        segments:
          description: The subnets in which it can announce an address by ARP.
          items:
            type: string
          type:
            - array
            - "null"
        self:
          $ref: "#/components/schemas/Self"
          description: Missing if the node did not answer in time.
        server:
          type: boolean
        site:
          type: string
        standing:
          description: Why a live server is given work or not.
          enum:
            - on_probation
            - steady
            - unanswered
            - parted
            - limping
            - unfit
          type: string
        state:
          description: A waiting node has no lease, or no vote; up is for a node that is only a member.
          enum:
            - serving
            - waiting
            - draining
            - drained
            - up
            - down
          type: string
        steady:
          type: boolean
        store_leader:
          type: boolean
      required:
        - name
        - alive
        - store_leader
        - calls
        - registrations
        - addresses
        - state
        - server
        - member
        - draining
        - steady
        - kernel_gate
      type: object
    None:
      additionalProperties: false
      type: object
    Note:
      additionalProperties: false
      properties:
        audio:
          contentEncoding: base64
          description: Its sound, in µ-law at 8 kHz.
          type: string
        key:
          type: string
        lost:
          description: It has a sound of which no copy is left, and cannot be restored.
          type: boolean
        value:
          contentEncoding: base64
          type: string
      required:
        - key
        - value
      type: object
    Number:
      additionalProperties: false
      properties:
        destination:
          type: string
        hours:
          $ref: "#/components/schemas/Hours"
        name:
          type: string
        number:
          type: string
        record:
          description: always, on_demand or never.
          type: string
      required:
        - number
        - destination
      type: object
    NumberRow:
      additionalProperties: false
      properties:
        destination:
          type: string
        hours:
          $ref: "#/components/schemas/Hours"
        name:
          type: string
        number:
          type: string
        record:
          description: always, on_demand or never.
          type: string
        tenant:
          type: string
      required:
        - tenant
        - number
        - destination
      type: object
    Order:
      additionalProperties: false
      properties:
        action:
          type: string
        key:
          type: string
        party:
          type: string
        tenant:
          type: string
        to:
          type: string
      required:
        - key
        - tenant
        - action
      type: object
    Outage:
      additionalProperties: false
      properties:
        calls:
          format: int64
          type: integer
        from:
          format: date-time
          type: string
        server:
          type: string
        until:
          format: date-time
          type: string
      required:
        - server
        - from
        - until
        - calls
      type: object
    Owner:
      additionalProperties: false
      properties:
        epoch:
          format: int32
          minimum: 0
          type: integer
        node:
          type: string
        since:
          format: date-time
          type: string
      required:
        - node
        - epoch
        - since
      type: object
    PageAgent:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/Agent"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageCall:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/Call"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageCallRecording:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/CallRecording"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageEmergency:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/Emergency"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageGrant:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/Grant"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageListUint8:
      additionalProperties: false
      properties:
        items:
          items:
            contentEncoding: base64
            type: string
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageMember:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/Member"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageNodeName:
      additionalProperties: false
      properties:
        items:
          items:
            type: string
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageNote:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/Note"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageNumberRow:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/NumberRow"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageOutage:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/Outage"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageRecord:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/Record"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageRefused:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/Refused"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageRegistration:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/Registration"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageReport:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/Report"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageRoute:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/Route"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageString:
      additionalProperties: false
      properties:
        items:
          items:
            type: string
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageTakeover:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/Takeover"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageTarget:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/Target"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageTenant:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/Tenant"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageTenantGroup:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/TenantGroup"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageTenantMenu:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/TenantMenu"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageTenantParking:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/TenantParking"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageTenantPhone:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/TenantPhone"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageTenantQueue:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/TenantQueue"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageTenantRoom:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/TenantRoom"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageTrunk:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/Trunk"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageVoiceMessage:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/VoiceMessage"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    PageWaiter:
      additionalProperties: false
      properties:
        items:
          items:
            $ref: "#/components/schemas/Waiter"
          type:
            - array
            - "null"
        next:
          description: The cursor of the next page; missing on the last. A page may be short, or empty, before the last.
          type: string
      required:
        - items
      type: object
    Parking:
      additionalProperties: false
      properties:
        extension:
          type: string
        return_s:
          format: int64
          minimum: 1
          type: integer
        slots:
          items:
            type: string
          type:
            - array
            - "null"
      required:
        - extension
        - slots
      type: object
    Party:
      additionalProperties: false
      properties:
        call_id:
          type: string
        from:
          type: string
        joined_at:
          format: date-time
          type: string
        moderator:
          type: boolean
        muted:
          type: boolean
      required:
        - call_id
        - from
        - joined_at
        - muted
        - moderator
      type: object
    Phone:
      additionalProperties: false
      properties:
        auth_user:
          type: string
        caller_id:
          type: string
        do_not_disturb:
          type: boolean
        emergency_caller_id:
          type: string
        extension:
          type: string
        forward:
          $ref: "#/components/schemas/Forward"
        ha1:
          type: string
        ha1_sha256:
          type: string
        intercom:
          type: boolean
        location:
          type: string
        name:
          type: string
        password:
          type: string
        realm:
          type: string
        record:
          description: always, on_demand or never.
          type: string
        require_encryption:
          type: boolean
        ring_s:
          format: int64
          minimum: 1
          type: integer
        srtp:
          type: boolean
        supervisor:
          $ref: "#/components/schemas/Supervisor"
        voicemail:
          $ref: "#/components/schemas/Voicemail"
        withhold:
          type: boolean
      required:
        - extension
      type: object
    PhoneRow:
      additionalProperties: false
      properties:
        auth_user:
          type: string
        caller_id:
          type: string
        country_code:
          type: string
        do_not_disturb:
          type: boolean
        domain:
          type: string
        emergency_caller_id:
          type: string
        extension:
          type: string
        forward:
          $ref: "#/components/schemas/Forward"
        ha1:
          type: string
        name:
          type: string
        password:
          type: string
        realm:
          type: string
        record:
          description: always, on_demand or never.
          type: string
        ring_s:
          format: int64
          type: integer
        srtp:
          type: boolean
        tenant:
          type: string
        voicemail:
          $ref: "#/components/schemas/Voicemail"
        withhold:
          type: boolean
      required:
        - tenant
        - domain
        - extension
      type: object
    PlacedCall:
      additionalProperties: false
      properties:
        id:
          type: string
      required:
        - id
      type: object
    Queue:
      additionalProperties: false
      properties:
        agents:
          items:
            type: string
          type:
            - array
            - "null"
        announce_s:
          format: int64
          type: integer
        callback:
          type: boolean
        extension:
          type: string
        hours:
          $ref: "#/components/schemas/Hours"
        max_wait_s:
          format: int64
          minimum: 1
          type: integer
        max_waiting:
          format: int64
          minimum: 1
          type: integer
        music:
          type: string
        name:
          type: string
        overflow:
          type: string
        priority:
          format: int64
          type: integer
        priority_numbers:
          items:
            type: string
          type:
            - array
            - "null"
        record:
          description: always, on_demand or never.
          type: string
        ring_s:
          format: int64
          minimum: 1
          type: integer
        strategy:
          description: longest_idle (the default), ring_all or in_order.
          type: string
        wrap_s:
          format: int64
          type: integer
      required:
        - extension
        - agents
      type: object
    Reached:
      additionalProperties: false
      properties:
        answered_at:
          format: date-time
          type: string
        answered_ms:
          format: int64
          type: integer
        at:
          format: date-time
          type: string
        billable_ms:
          format: int64
          type: integer
        direction:
          type: string
        from:
          type: string
        from_name:
          type: string
        silent_ms:
          format: int64
          type: integer
        tenant:
          type: string
        to:
          type: string
      required:
        - tenant
        - from
        - from_name
        - to
        - at
      type: object
    Record:
      additionalProperties: false
      properties:
        answered_at:
          format: date-time
          type:
            - string
            - "null"
        attestation:
          type: string
        billable_ms:
          format: int64
          type: integer
        cause:
          type: string
        codec:
          type: string
        direction:
          type: string
        doubt_ms:
          format: int64
          type: integer
        ended_at:
          format: date-time
          type: string
        from:
          type: string
        from_name:
          type: string
        hidden_from:
          type: string
        hung_up_by:
          type: string
        id:
          type: string
        legs:
          items:
            $ref: "#/components/schemas/Leg"
          type:
            - array
            - "null"
        owners:
          items:
            $ref: "#/components/schemas/Owner"
          type:
            - array
            - "null"
        queues:
          items:
            $ref: "#/components/schemas/Visit"
          type:
            - array
            - "null"
        reached:
          items:
            $ref: "#/components/schemas/Reached"
          type:
            - array
            - "null"
        silent_ms:
          format: int64
          type: integer
        sip_call_id:
          type: string
        started_at:
          format: date-time
          type: string
        status:
          format: int64
          type: integer
        takeovers:
          format: int64
          type: integer
        tenant:
          type: string
        to:
          type: string
        transfers:
          items:
            $ref: "#/components/schemas/Transfer"
          type:
            - array
            - "null"
        unrecorded:
          items:
            type: string
          type:
            - array
            - "null"
        verification:
          type: string
      required:
        - id
        - sip_call_id
        - tenant
        - from
        - from_name
        - to
        - started_at
        - answered_at
        - ended_at
        - billable_ms
        - direction
        - cause
        - takeovers
        - legs
        - owners
        - silent_ms
        - doubt_ms
      type: object
    Ref:
      additionalProperties: false
      properties:
        kind:
          type: string
        name:
          type: string
        tenant:
          type: string
      required:
        - kind
        - name
      type: object
    Refused:
      additionalProperties: false
      properties:
        reason:
          type: string
        record:
          $ref: "#/components/schemas/Record"
        refused_at:
          format: date-time
          type: string
        resending:
          type: boolean
      required:
        - record
        - reason
        - refused_at
      type: object
    Registration:
      additionalProperties: false
      properties:
        address:
          description: The service address that it registered at.
          format: ip
          type: string
        contact:
          type: string
        device:
          description: The same for all flows of one device.
          type: string
        extension:
          type: string
        interval_s:
          format: int64
          type: integer
        nat:
          type: boolean
        node:
          description: That address's holder.
          type: string
        source:
          description: The address and port that the phone's packets come from.
          type: string
        stored_at:
          description: When it last changed. A plain refresh changes nothing.
          format: date-time
          type: string
        tenant:
          type: string
        transport:
          type: string
        user_agent:
          type: string
      required:
        - tenant
        - extension
        - contact
        - device
        - transport
        - source
        - address
        - node
        - nat
        - interval_s
        - user_agent
        - stored_at
      type: object
    Report:
      additionalProperties: false
      properties:
        abandoned:
          format: int64
          type: integer
        agents:
          format: int64
          type: integer
        agents_free:
          format: int64
          type: integer
        agents_in:
          description: Those that are logged in, not paused, and can be rung.
          format: int64
          type: integer
        answered:
          format: int64
          type: integer
        answered_wait_ms:
          description: The waits of all who were answered, added up.
          format: int64
          type: integer
        called_back:
          format: int64
          type: integer
        extension:
          type: string
        joined:
          format: int64
          type: integer
        longest_wait_ms:
          description: Of those who wait now.
          format: int64
          type: integer
        name:
          type: string
        overflowed:
          format: int64
          type: integer
        tenant:
          type: string
        waiting:
          description: With those for whom an agent rings, and those who wait to be called back.
          format: int64
          type: integer
      required:
        - tenant
        - extension
        - name
        - agents
        - agents_in
        - agents_free
        - joined
        - answered
        - abandoned
        - called_back
        - overflowed
        - waiting
        - answered_wait_ms
        - longest_wait_ms
      type: object
    Reported:
      additionalProperties: false
      properties:
        lost_packets:
          format: int64
          minimum: 0
          type: integer
        reports:
          format: int64
          minimum: 0
          type: integer
        round_trip_ms:
          format: double
          type: number
      required:
        - reports
        - lost_packets
      type: object
    Restoration:
      additionalProperties: false
      properties:
        backup:
          description: Any text that tells the backup from others.
          type: string
        settled:
          description: Its notes without sound have been added. This is never taken back.
          type: boolean
      required:
        - backup
      type: object
    Room:
      additionalProperties: false
      properties:
        extension:
          type: string
        join_muted:
          type: boolean
        max_parties:
          format: int64
          minimum: 1
          type: integer
        moderator_pin:
          type: string
        pin:
          type: string
      required:
        - extension
      type: object
    Route:
      additionalProperties: false
      properties:
        prefix:
          type: string
        tenant:
          type: string
        trunks:
          items:
            type: string
          type:
            - array
            - "null"
        weights:
          additionalProperties:
            format: int64
            type: integer
          description: The trunks' shares of the calls. A trunk without one is a spare.
          type: object
      required:
        - prefix
        - trunks
      type: object
    Self:
      additionalProperties: false
      properties:
        build:
          type: string
        highest_level:
          description: The highest level that its build knows.
          format: int32
          maximum: 255
          minimum: 0
          type: integer
        lacks_records:
          description: Why its member does not hold every call record.
          type: string
        lease_ms:
          format: int64
          type: integer
        max_calls:
          format: int64
          type: integer
        name:
          type: string
        open_files_limit:
          format: int64
          minimum: 0
          type: integer
        provisioning:
          description: The version that it uses.
          format: int64
          minimum: 0
          type: integer
        rack:
          type: string
        reseals:
          description: Its build opens what is stored under a later secret than the first.
          type: boolean
        secrets:
          description: The fingerprint of the cluster secret that it uses and, during a change, of the other that it accepts.
          items:
            type: string
          type:
            - array
            - "null"
        serving:
          description: It holds a lease and serves its addresses.
          type: boolean
        site:
          type: string
        started_at:
          format: date-time
          type: string
        troubles:
          items:
            $ref: "#/components/schemas/Trouble"
          type:
            - array
            - "null"
        waiting:
          description: Why its member does not vote.
          type: string
      required:
        - name
        - build
        - highest_level
        - started_at
        - serving
        - lease_ms
        - open_files_limit
        - provisioning
        - secrets
      type: object
    Service:
      additionalProperties: false
      properties:
        majority:
          description: The answering node reaches a majority of the store.
          type: boolean
        serving:
          description: A server is known to work.
          type: boolean
      required:
        - majority
        - serving
      type: object
    Site:
      additionalProperties: false
      properties:
        down:
          description: All of its nodes are down.
          type: boolean
        expendable:
          description: The cluster would survive its loss now.
          type: boolean
        name:
          type: string
        problem:
          description: Why it would not.
          type: string
      required:
        - name
        - expendable
      type: object
    Status:
      additionalProperties: false
      properties:
        level:
          description: The cluster stores nothing that is newer than this. Finishing an upgrade raises it.
          format: int32
          maximum: 255
          minimum: 0
          type: integer
        majority:
          type: boolean
        nodes:
          items:
            $ref: "#/components/schemas/Node"
          type:
            - array
            - "null"
        removed:
          description: Nodes that were removed. A server with such a name would inherit that one's addresses.
          items:
            type: string
          type:
            - array
            - "null"
        revision:
          format: int64
          type: integer
        sequence:
          format: int64
          minimum: 0
          type: integer
        sites:
          items:
            $ref: "#/components/schemas/Site"
          type:
            - array
            - "null"
        troubles:
          items:
            $ref: "#/components/schemas/Trouble"
          type:
            - array
            - "null"
        trunks:
          items:
            $ref: "#/components/schemas/TrunkState"
          type:
            - array
            - "null"
        warnings:
          items:
            type: string
          type:
            - array
            - "null"
      required:
        - nodes
        - trunks
        - majority
        - level
        - revision
        - sequence
      type: object
    Supervisor:
      additionalProperties: false
      properties:
        agents:
          items:
            type: string
          type:
            - array
            - "null"
        listen_only:
          type: boolean
      required:
        - agents
      type: object
    Takeover:
      additionalProperties: false
      properties:
        addresses:
          format: int64
          type: integer
        addresses_at:
          format: date-time
          type: string
        calls:
          format: int64
          type: integer
        claimed_at:
          format: date-time
          type: string
        fenced_at:
          format: date-time
          type: string
        lease_ns:
          format: int64
          type: integer
        lent_at:
          format: date-time
          type: string
        listed_at:
          format: date-time
          type: string
        lost:
          format: int64
          minimum: 0
          type: integer
        lost_name:
          type: string
        quiet_at:
          format: date-time
          type: string
        reported_at:
          format: date-time
          type: string
        survivor:
          format: int64
          minimum: 0
          type: integer
        survivor_name:
          type: string
        unheard_ns:
          format: int64
          type: integer
      required:
        - lost
        - lost_name
        - survivor
        - survivor_name
        - reported_at
        - fenced_at
        - quiet_at
        - addresses_at
        - listed_at
        - claimed_at
        - addresses
        - calls
        - lease_ns
        - unheard_ns
      type: object
    Target:
      additionalProperties: false
      properties:
        destination:
          type: string
        kind:
          enum:
            - phone
            - group
            - menu
            - queue
            - room
            - mailbox
          type: string
        name:
          type: string
      required:
        - destination
        - kind
      type: object
    Tenant:
      additionalProperties: false
      properties:
        allow:
          items:
            type: string
          type:
            - array
            - "null"
        announce_recording:
          type: boolean
        area_code:
          type: string
        caller_id:
          type: string
        country_code:
          type: string
        domain:
          type: string
        emergency_notify:
          items:
            type: string
          type:
            - array
            - "null"
        emergency_webhook:
          type: string
        emergency_webhook_secret:
          type: string
        groups:
          items:
            $ref: "#/components/schemas/Group"
          type:
            - array
            - "null"
        international_prefix:
          type: string
        location:
          type: string
        max_call_s:
          format: int64
          minimum: 1
          type: integer
        max_calls:
          format: int64
          type: integer
        menus:
          items:
            $ref: "#/components/schemas/Menu"
          type:
            - array
            - "null"
        message_days:
          format: int64
          minimum: 1
          type: integer
        music:
          type: string
        name:
          type: string
        national_prefix:
          type: string
        night:
          type: boolean
        numbers:
          items:
            $ref: "#/components/schemas/Number"
          type:
            - array
            - "null"
        parking:
          $ref: "#/components/schemas/Parking"
        phones:
          items:
            $ref: "#/components/schemas/Phone"
          type:
            - array
            - "null"
        prompts:
          additionalProperties:
            type: string
          type: object
        push_webhook:
          type: string
        push_webhook_secret:
          type: string
        queues:
          items:
            $ref: "#/components/schemas/Queue"
          type:
            - array
            - "null"
        record:
          description: always, on_demand or never.
          type: string
        recording_days:
          format: int64
          minimum: 1
          type: integer
        recording_mb:
          format: int64
          minimum: 1
          type: integer
        recording_webhook:
          type: string
        recording_webhook_secret:
          type: string
        require_encryption:
          type: boolean
        rooms:
          items:
            $ref: "#/components/schemas/Room"
          type:
            - array
            - "null"
        storage_mb:
          format: int64
          minimum: 1
          type: integer
      required:
        - name
      type: object
    TenantGroup:
      additionalProperties: false
      properties:
        extension:
          type: string
        hours:
          $ref: "#/components/schemas/Hours"
        in_order:
          type: boolean
        members:
          items:
            type: string
          type:
            - array
            - "null"
        no_answer:
          type: string
        ring_s:
          format: int64
          minimum: 1
          type: integer
        tenant:
          type: string
        voicemail:
          $ref: "#/components/schemas/Voicemail"
      required:
        - tenant
        - extension
        - members
      type: object
    TenantMenu:
      additionalProperties: false
      properties:
        dial_extensions:
          type: boolean
        extension:
          type: string
        greeting:
          type: string
        hours:
          $ref: "#/components/schemas/Hours"
        keys:
          additionalProperties:
            type: string
          type: object
        no_input:
          type: string
        retries:
          format: int64
          type: integer
        tenant:
          type: string
        timeout_s:
          format: int64
          minimum: 1
          type: integer
      required:
        - tenant
        - extension
      type: object
    TenantParking:
      additionalProperties: false
      properties:
        extension:
          type: string
        return_s:
          format: int64
          minimum: 1
          type: integer
        slots:
          items:
            type: string
          type:
            - array
            - "null"
        tenant:
          type: string
      required:
        - tenant
        - extension
        - slots
      type: object
    TenantPhone:
      additionalProperties: false
      properties:
        auth_user:
          type: string
        caller_id:
          type: string
        do_not_disturb:
          type: boolean
        emergency_caller_id:
          type: string
        extension:
          type: string
        forward:
          $ref: "#/components/schemas/Forward"
        ha1:
          type: string
        ha1_sha256:
          type: string
        intercom:
          type: boolean
        location:
          type: string
        name:
          type: string
        password:
          type: string
        realm:
          type: string
        record:
          description: always, on_demand or never.
          type: string
        require_encryption:
          type: boolean
        ring_s:
          format: int64
          minimum: 1
          type: integer
        srtp:
          type: boolean
        supervisor:
          $ref: "#/components/schemas/Supervisor"
        tenant:
          type: string
        voicemail:
          $ref: "#/components/schemas/Voicemail"
        withhold:
          type: boolean
      required:
        - tenant
        - extension
      type: object
    TenantQueue:
      additionalProperties: false
      properties:
        agents:
          items:
            type: string
          type:
            - array
            - "null"
        announce_s:
          format: int64
          type: integer
        callback:
          type: boolean
        extension:
          type: string
        hours:
          $ref: "#/components/schemas/Hours"
        max_wait_s:
          format: int64
          minimum: 1
          type: integer
        max_waiting:
          format: int64
          minimum: 1
          type: integer
        music:
          type: string
        name:
          type: string
        overflow:
          type: string
        priority:
          format: int64
          type: integer
        priority_numbers:
          items:
            type: string
          type:
            - array
            - "null"
        record:
          description: always, on_demand or never.
          type: string
        ring_s:
          format: int64
          minimum: 1
          type: integer
        strategy:
          description: longest_idle (the default), ring_all or in_order.
          type: string
        tenant:
          type: string
        wrap_s:
          format: int64
          type: integer
      required:
        - tenant
        - extension
        - agents
      type: object
    TenantRoom:
      additionalProperties: false
      properties:
        extension:
          type: string
        join_muted:
          type: boolean
        max_parties:
          format: int64
          minimum: 1
          type: integer
        moderator_pin:
          type: string
        pin:
          type: string
        tenant:
          type: string
      required:
        - tenant
        - extension
      type: object
    Trace:
      additionalProperties: false
      properties:
        call:
          $ref: "#/components/schemas/Call"
        messages:
          description: In order of epoch, then time. Credentials, keys and keypad digits are masked.
          items:
            $ref: "#/components/schemas/Message"
          type:
            - array
            - "null"
        record:
          $ref: "#/components/schemas/Record"
        unreachable:
          description: Servers that did not answer.
          items:
            type: string
          type:
            - array
            - "null"
      required:
        - messages
      type: object
    Transfer:
      additionalProperties: false
      properties:
        at:
          format: date-time
          type: string
        by:
          type: string
        consultation:
          type: string
        tenant:
          type: string
        to:
          type: string
      required:
        - at
        - by
        - to
      type: object
    Trouble:
      additionalProperties: false
      properties:
        detail:
          type: string
        kind:
          description: Its name, as in the metric stayline_trouble.
          type: string
        last_seen:
          format: date-time
          type: string
        node:
          type: string
        since:
          format: date-time
          type: string
      required:
        - node
        - kind
        - detail
        - since
        - last_seen
      type: object
    Trunk:
      additionalProperties: false
      properties:
        address:
          type: string
        called_number:
          description: request-uri, to or p-called-party-id.
          type: string
        calls_per_s:
          description: How many calls may leave on it in a second, on all servers together.
          format: int64
          minimum: 1
          type: integer
        codecs:
          description: "Those to use with it, in order: pcmu, pcma, g722, g729 or opus."
          items:
            type: string
          type:
            - array
            - "null"
        contact_host:
          description: It stands in the Contact of calls in place of our address.
          type: string
        country_code:
          type: string
        disabled:
          description: It takes no new calls, but for emergency calls that no other trunk takes.
          type: boolean
        domain:
          type: string
        from_user:
          description: It stands in From in place of the caller's number.
          type: string
        headers:
          additionalProperties:
            type: string
          description: They are added to the first INVITE of each call to it.
          type: object
        host:
          type: string
        max_calls:
          format: int64
          type: integer
        max_probed_calls:
          format: int64
          minimum: 0
          type: integer
        name:
          type: string
        number_format:
          type: string
        pass_headers:
          description: The headers of first INVITEs that pass to and from it.
          items:
            type: string
          type:
            - array
            - "null"
        password:
          type: string
        prefix:
          description: It goes before the number in the Request-URI.
          type: string
        register:
          type: boolean
        register_s:
          format: int64
          type: integer
        reinvites_per_s:
          format: int64
          minimum: 1
          type: integer
        require_encryption:
          type: boolean
        serves:
          items:
            type: string
          type:
            - array
            - "null"
        sign:
          type: boolean
        sources:
          items:
            type: string
          type:
            - array
            - "null"
        srtp:
          type: boolean
        transport:
          type: string
        username:
          type: string
        verify:
          type: boolean
      required:
        - name
        - host
      type: object
    TrunkState:
      additionalProperties: false
      properties:
        address:
          description: The service address that it is pinned to.
          format: ip
          type: string
        epoch:
          format: int32
          minimum: 0
          type: integer
        host:
          type: string
        name:
          type: string
        owner:
          type: string
        problem:
          type: string
        state:
          description: A trunk is unknown if it does not register and no host has ever answered a probe, while it passes to another server, and without a majority.
          enum:
            - registered
            - up
            - unknown
            - down
          type: string
      required:
        - name
        - host
        - state
        - epoch
      type: object
    Upgraded:
      additionalProperties: false
      properties:
        level:
          format: int32
          maximum: 255
          minimum: 0
          type: integer
      required:
        - level
      type: object
    Visit:
      additionalProperties: false
      properties:
        agent:
          type: string
        joined_at:
          format: date-time
          type: string
        outcome:
          type: string
        queue:
          type: string
        sip_call_id:
          type: string
        talk_ms:
          format: int64
          type: integer
        tenant:
          type: string
        wait_ms:
          format: int64
          type: integer
      required:
        - tenant
        - queue
        - joined_at
        - wait_ms
        - outcome
        - talk_ms
      type: object
    VoiceMessage:
      additionalProperties: false
      properties:
        at:
          format: date-time
          type: string
        call_id:
          description: The call in which it was left.
          type: string
        extension:
          description: That of its mailbox.
          type: string
        former:
          description: Its mailbox was closed, so only an operator sees it.
          type: boolean
        from:
          type: string
        from_name:
          type: string
        heard:
          description: False for a new message, and true for a saved one.
          type: boolean
        id:
          type: string
        length_ms:
          format: int64
          type: integer
        tenant:
          type: string
      required:
        - id
        - tenant
        - extension
        - call_id
        - from
        - from_name
        - at
        - length_ms
        - heard
      type: object
    Voicemail:
      additionalProperties: false
      properties:
        email:
          type: string
        max_messages:
          format: int64
          minimum: 1
          type: integer
        max_s:
          format: int64
          minimum: 1
          type: integer
        pin:
          type: string
      type: object
    Waiter:
      additionalProperties: false
      properties:
        call:
          type: string
        callback:
          description: The number of a caller who has hung up to be called back.
          type: string
        joined_at:
          format: date-time
          type: string
        position:
          format: int64
          type: integer
      required:
        - position
        - joined_at
      type: object
  securitySchemes:
    token:
      scheme: bearer
      type: http
info:
  title: Stayline
  version: "1"
openapi: 3.1.0
paths:
  /healthz:
    get:
      description: Needs no token.
      operationId: get-healthz
      parameters:
        - description: Also check that the node reaches a majority of the store.
          explode: false
          in: query
          name: store
          schema:
            description: Also check that the node reaches a majority of the store.
            type: boolean
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/None"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      summary: Check that the process answers
  /metrics:
    get:
      description: Not for a tenant's token. Needs the scope metrics or read.
      operationId: get-metrics
      responses:
        "200":
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get the node's metrics in Prometheus format
  /readyz:
    get:
      description: Needs no token.
      operationId: get-readyz
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/None"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      summary: Check that the node reaches the store, votes if it is a member, and takes calls if it is a server
  /v1/agents:
    get:
      description: A tenant's token sees only that tenant. Needs the scope wallboard or read.
      operationId: get-v1-agents
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageAgent"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List agents and what they are doing
  /v1/calls:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-calls
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - description: The owner.
          explode: false
          in: query
          name: node
          schema:
            description: The owner.
            type: string
        - description: Answer with one page that shows one moment, so that a call which changes owner is neither missed nor repeated.
          explode: false
          in: query
          name: all
          schema:
            description: Answer with one page that shows one moment, so that a call which changes owner is neither missed nor repeated.
            type: boolean
        - description: Part of any party. Unless it is a number, also part of the id, the SIP Call-ID or the tenant.
          explode: false
          in: query
          name: q
          schema:
            description: Part of any party. Unless it is a number, also part of the id, the SIP Call-ID or the tenant.
            maxLength: 255
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageCall"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List live calls
    post:
      description: A tenant's token sees only that tenant.
      operationId: post-v1-calls
      parameters:
        - description: Any text of your own. A request that repeats it is not carried out again.
          in: header
          name: Idempotency-Key
          schema:
            description: Any text of your own. A request that repeats it is not carried out again.
            maxLength: 255
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/NewCall"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PlacedCall"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Ring a phone, and dial a number for it once it answers
  /v1/calls/{id}:
    delete:
      description: A tenant's token sees only that tenant.
      operationId: delete-v1-calls-by-id
      parameters:
        - in: path
          name: id
          required: true
          schema:
            type: string
        - description: Any text of your own. A request that repeats it is not carried out again.
          in: header
          name: Idempotency-Key
          schema:
            description: Any text of your own. A request that repeats it is not carried out again.
            maxLength: 255
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/None"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Hang up a call
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-calls-by-id
      parameters:
        - in: path
          name: id
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Call"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get a live call
  /v1/calls/{id}/recording/{action}:
    post:
      description: A tenant's token sees only that tenant.
      operationId: post-v1-calls-by-id-recording-by-action
      parameters:
        - in: path
          name: id
          required: true
          schema:
            type: string
        - description: Any text of your own. A request that repeats it is not carried out again.
          in: header
          name: Idempotency-Key
          schema:
            description: Any text of your own. A request that repeats it is not carried out again.
            maxLength: 255
            type: string
        - description: For which of the call's tenants an operator acts; by default the caller's.
          explode: false
          in: query
          name: tenant
          schema:
            description: For which of the call's tenants an operator acts; by default the caller's.
            type: string
        - in: path
          name: action
          required: true
          schema:
            enum:
              - start
              - stop
              - pause
              - resume
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/None"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Start, stop, pause or resume a live call's recording
  /v1/calls/{id}/trace:
    get:
      description: Not for a tenant's token.
      operationId: get-v1-calls-by-id-trace
      parameters:
        - in: path
          name: id
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Trace"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get a live or ended call's owners and SIP messages
  /v1/calls/{id}/transfer:
    post:
      description: A tenant's token sees only that tenant.
      operationId: post-v1-calls-by-id-transfer
      parameters:
        - in: path
          name: id
          required: true
          schema:
            type: string
        - description: Any text of your own. A request that repeats it is not carried out again.
          in: header
          name: Idempotency-Key
          schema:
            description: Any text of your own. A request that repeats it is not carried out again.
            maxLength: 255
            type: string
        - description: For which of the call's tenants an operator acts; by default the caller's.
          explode: false
          in: query
          name: tenant
          schema:
            description: For which of the call's tenants an operator acts; by default the caller's.
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/BlindTransfer"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/None"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Begin a blind transfer for one of a call's phones
  /v1/changes:
    post:
      description: Not for a tenant's token.
      operationId: post-v1-changes
      parameters:
        - description: Check the change and show the difference, but change nothing.
          explode: false
          in: query
          name: dry_run
          schema:
            description: Check the change and show the difference, but change nothing.
            type: boolean
        - description: Send 102 responses with a Stayline-Progress header meanwhile.
          explode: false
          in: query
          name: progress
          schema:
            description: Send 102 responses with a Stayline-Progress header meanwhile.
            type: boolean
        - description: A random text, the same in each copy of this request. Only one copy is carried out.
          in: header
          name: Idempotency-Key
          schema:
            description: A random text, the same in each copy of this request. Only one copy is carried out.
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Change"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Change any amount of provisioning at once
  /v1/drain:
    post:
      description: Not for a tenant's token.
      operationId: post-v1-drain
      parameters:
        - explode: false
          in: query
          name: site
          schema:
            type: string
        - description: If several sites have a rack of this name, give the site too.
          explode: false
          in: query
          name: rack
          schema:
            description: If several sites have a rack of this name, give the site too.
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageNodeName"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Begin to drain the servers of a site or rack together, and get their names
  /v1/emergency:
    get:
      description: Not for a tenant's token.
      operationId: get-v1-emergency
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - description: Part of the name, extension or number.
          explode: false
          in: query
          name: q
          schema:
            description: Part of the name, extension or number.
            maxLength: 255
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageEmergency"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List emergency
  /v1/emergency/{name}:
    delete:
      description: Not for a tenant's token.
      operationId: delete-v1-emergency-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
        - explode: false
          in: query
          name: country_code
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Delete one emergency
    get:
      description: Not for a tenant's token.
      operationId: get-v1-emergency-by-name
      parameters:
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
        - explode: false
          in: query
          name: country_code
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Emergency"
          description: OK
          headers:
            ETag:
              schema:
                description: For the If-Match of a write.
                type: string
            Stayline-Secrets:
              schema:
                description: The fields, separated by commas, in which it has a password or PIN.
                type: string
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get one emergency
    patch:
      description: Not for a tenant's token.
      operationId: patch-v1-emergency-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
        - explode: false
          in: query
          name: country_code
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: {}
              type: object
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Change some fields of one emergency; null clears a field
    put:
      description: Not for a tenant's token.
      operationId: put-v1-emergency-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
        - explode: false
          in: query
          name: country_code
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Emergency"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Add or replace one emergency
  /v1/events:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-events
      parameters:
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - description: The last id that any node gave for the same tenant.
          in: header
          name: Last-Event-ID
          schema:
            description: The last id that any node gave for the same tenant.
            type: string
      responses:
        "200":
          content:
            text/event-stream:
              schema:
                type: string
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Follow calls, agents and queues as server-sent events
  /v1/export:
    get:
      description: Not for a tenant's token.
      operationId: get-v1-export
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/File"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get the provisioning, without secrets or music
  /v1/export/complete:
    get:
      description: Needs a token that may do everything.
      operationId: get-v1-export-complete
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/File"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get the provisioning with hashes, trunks' passwords and music
  /v1/groups:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-groups
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - description: Part of the name, extension or number.
          explode: false
          in: query
          name: q
          schema:
            description: Part of the name, extension or number.
            maxLength: 255
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageTenantGroup"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List groups
  /v1/history:
    get:
      description: Not for a tenant's token.
      operationId: get-v1-history
      parameters:
        - description: The first revision wanted; 0 starts with the present state.
          explode: false
          in: query
          name: from
          schema:
            description: The first revision wanted; 0 starts with the present state.
            format: int64
            minimum: 0
            type: integer
        - description: "The first change of a call that is wanted: the sequence of the status or of the last event. Without it, calls start at about the time of the revision."
          explode: false
          in: query
          name: sequence
          schema:
            description: "The first change of a call that is wanted: the sequence of the status or of the last event. Without it, calls start at about the time of the revision."
            format: int64
            minimum: 0
            type: integer
      responses:
        "200":
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Follow every change of ownership, one JSON object a line
  /v1/identity:
    get:
      description: Not for a tenant's token.
      operationId: get-v1-identity
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Identity"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get what tells this cluster from one with another secret
  /v1/imports/{kind}:
    post:
      description: Not for a tenant's token.
      operationId: post-v1-imports-by-kind
      parameters:
        - in: path
          name: kind
          required: true
          schema:
            enum:
              - phones
              - numbers
            type: string
        - description: The file's name, for messages.
          explode: false
          in: query
          name: name
          schema:
            default: sheet
            description: The file's name, for messages.
            maxLength: 255
            type: string
        - description: For a file that names none.
          explode: false
          in: query
          name: tenant
          schema:
            description: For a file that names none.
            type: string
        - description: Let a number pass from one tenant to another.
          explode: false
          in: query
          name: move_numbers
          schema:
            description: Let a number pass from one tenant to another.
            type: boolean
        - description: Check the file and show the difference, but change nothing.
          explode: false
          in: query
          name: dry_run
          schema:
            description: Check the file and show the difference, but change nothing.
            type: boolean
        - description: That of a dry run. The answer is 412 if anything that the file would change has changed since.
          explode: false
          in: query
          name: preview
          schema:
            description: That of a dry run. The answer is 412 if anything that the file would change has changed since.
            maxLength: 255
            type: string
      requestBody:
        content:
          text/csv:
            schema:
              contentMediaType: application/octet-stream
              format: binary
              type: string
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Imported"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Add or update phones or numbers from a CSV file
  /v1/members:
    get:
      description: Not for a tenant's token.
      operationId: get-v1-members
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageMember"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List the store's members
  /v1/members/{name}:
    delete:
      description: Not for a tenant's token.
      operationId: delete-v1-members-by-name
      parameters:
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "204":
          description: No Content
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Start to remove a member; it has gone once it is not listed
    put:
      description: Not for a tenant's token.
      operationId: put-v1-members-by-name
      parameters:
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "204":
          description: No Content
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Let a member that was removed join again
  /v1/menus:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-menus
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - description: Part of the name, extension or number.
          explode: false
          in: query
          name: q
          schema:
            description: Part of the name, extension or number.
            maxLength: 255
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageTenantMenu"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List menus
  /v1/messages:
    get:
      description: A tenant's token sees only that tenant. Needs the scope listen or read.
      operationId: get-v1-messages
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - description: Needs a tenant.
          explode: false
          in: query
          name: extension
          schema:
            description: Needs a tenant.
            type: string
        - explode: false
          in: query
          name: folder
          schema:
            enum:
              - new
              - saved
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageVoiceMessage"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List voice messages, by mailbox and from the oldest
  /v1/messages/{id}:
    delete:
      description: A tenant's token sees only that tenant.
      operationId: delete-v1-messages-by-id
      parameters:
        - in: path
          name: id
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/VoiceMessage"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Delete a message
    get:
      description: A tenant's token sees only that tenant. Needs the scope listen or read.
      operationId: get-v1-messages-by-id
      parameters:
        - in: path
          name: id
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/VoiceMessage"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get a voice message
    patch:
      description: A tenant's token sees only that tenant.
      operationId: patch-v1-messages-by-id
      parameters:
        - in: path
          name: id
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Mark"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/VoiceMessage"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Mark a message as heard or as new
  /v1/messages/{id}/audio:
    get:
      description: A tenant's token sees only that tenant. Needs the scope listen.
      operationId: list-v1-messages-by-id-audio
      parameters:
        - in: path
          name: id
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            audio/wav:
              schema:
                contentMediaType: application/octet-stream
                format: binary
                type: string
          description: OK
          headers:
            Content-Disposition:
              schema:
                type: string
            Content-Type:
              schema:
                type: string
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get a message's sound as a WAV file
  /v1/nodes/{name}/drain:
    post:
      description: Not for a tenant's token.
      operationId: post-v1-nodes-by-name-drain
      parameters:
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Draining"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Drain a node and get what it still holds; repeat until that is nothing
  /v1/notes:
    get:
      description: Needs a token that may do everything.
      operationId: get-v1-notes
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - description: Leave out messages, greetings and recordings.
          explode: false
          in: query
          name: without_sound
          schema:
            description: Leave out messages, greetings and recordings.
            type: boolean
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageNote"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List the tenants' messages, greetings and settings made by phone, for a backup
    post:
      description: Needs a token that may do everything.
      operationId: post-v1-notes
      requestBody:
        content:
          application/json:
            schema:
              items:
                $ref: "#/components/schemas/Note"
              type:
                - array
                - "null"
        required: true
      responses:
        "204":
          description: No Content
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Add those from a backup
  /v1/numbers:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-numbers
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - description: Part of the name, extension or number.
          explode: false
          in: query
          name: q
          schema:
            description: Part of the name, extension or number.
            maxLength: 255
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageNumberRow"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List numbers
  /v1/numbers/{name}:
    delete:
      description: Not for a tenant's token.
      operationId: delete-v1-numbers-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Delete one number
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-numbers-by-name
      parameters:
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/NumberRow"
          description: OK
          headers:
            ETag:
              schema:
                description: For the If-Match of a write.
                type: string
            Stayline-Secrets:
              schema:
                description: The fields, separated by commas, in which it has a password or PIN.
                type: string
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get one number
    patch:
      description: A tenant's token sees only that tenant.
      operationId: patch-v1-numbers-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: {}
              type: object
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Change some fields of one number; null clears a field
    put:
      description: A tenant's token sees only that tenant.
      operationId: put-v1-numbers-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/NumberRow"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Add or replace one number
  /v1/openapi.json:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-openapi-json
      responses:
        "200":
          content:
            application/json:
              schema: {}
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get this description
  /v1/outages:
    get:
      description: Not for a tenant's token.
      operationId: get-v1-outages
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageOutage"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List recent times in which a server could not work and was not replaced
  /v1/page/nodes:
    get:
      description: A tenant's token sees only that tenant. Needs the scope wallboard or read.
      operationId: get-v1-page-nodes
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageString"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List the addresses that the web page tries when its node fails
  /v1/parking:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-parking
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - description: Part of the name, extension or number.
          explode: false
          in: query
          name: q
          schema:
            description: Part of the name, extension or number.
            maxLength: 255
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageTenantParking"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List parking
  /v1/phones:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-phones
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - description: Part of the name, extension or number.
          explode: false
          in: query
          name: q
          schema:
            description: Part of the name, extension or number.
            maxLength: 255
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageTenantPhone"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List phones
  /v1/queue-reports:
    get:
      description: A tenant's token sees only that tenant. Needs the scope wallboard or read.
      operationId: get-v1-queue-reports
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - description: A time zone, such as America/Chicago. The counts then leave out the callers who had left by its last midnight.
          explode: false
          in: query
          name: today
          schema:
            description: A time zone, such as America/Chicago. The counts then leave out the callers who had left by its last midnight.
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageReport"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List queues with their counts of callers and agents
  /v1/queues:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-queues
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - description: Part of the name, extension or number.
          explode: false
          in: query
          name: q
          schema:
            description: Part of the name, extension or number.
            maxLength: 255
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageTenantQueue"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List queues
  /v1/recordings:
    get:
      description: A tenant's token sees only that tenant. Needs the scope listen or read.
      operationId: get-v1-recordings
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - explode: false
          in: query
          name: call_id
          schema:
            type: string
        - description: Only those that began then or later.
          explode: false
          in: query
          name: since
          schema:
            description: Only those that began then or later.
            format: date-time
            type: string
        - description: Part of any party.
          explode: false
          in: query
          name: q
          schema:
            description: Part of any party.
            maxLength: 255
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageCallRecording"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List recorded calls, by tenant and from the oldest
  /v1/recordings/{id}:
    delete:
      description: A tenant's token sees only that tenant.
      operationId: delete-v1-recordings-by-id
      parameters:
        - in: path
          name: id
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/CallRecording"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Delete a recording
    get:
      description: A tenant's token sees only that tenant. Needs the scope listen or read.
      operationId: get-v1-recordings-by-id
      parameters:
        - in: path
          name: id
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/CallRecording"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get a recording
  /v1/recordings/{id}/audio:
    get:
      description: A tenant's token sees only that tenant. Needs the scope listen.
      operationId: get-v1-recordings-by-id-audio
      parameters:
        - in: path
          name: id
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            audio/wav:
              schema:
                contentMediaType: application/octet-stream
                format: binary
                type: string
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get a recording's sound as a WAV file, or a range of that
  /v1/records:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-records
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - description: Calls that ended in this month, such as 2027-01.
          explode: false
          in: query
          name: month
          schema:
            description: Calls that ended in this month, such as 2027-01.
            type: string
        - description: Calls that ended at or after this date or time (RFC 3339; the offset may be left out).
          explode: false
          in: query
          name: since
          schema:
            description: Calls that ended at or after this date or time (RFC 3339; the offset may be left out).
            type: string
        - description: Calls that ended before this date or time.
          explode: false
          in: query
          name: until
          schema:
            description: Calls that ended before this date or time.
            type: string
        - description: Calls that ended within an hour of this time.
          explode: false
          in: query
          name: near
          schema:
            description: Calls that ended within an hour of this time.
            type: string
        - description: The time zone of the period and of the records' times, such as America/New_York. UTC if empty.
          explode: false
          in: query
          name: tz
          schema:
            description: The time zone of the period and of the records' times, such as America/New_York. UTC if empty.
            type: string
        - explode: false
          in: query
          name: id
          schema:
            type: string
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - explode: false
          in: query
          name: newest_first
          schema:
            type: boolean
        - description: A call's id, or part of a SIP Call-ID, the tenant or any party. A phone number may be written with punctuation.
          explode: false
          in: query
          name: q
          schema:
            description: A call's id, or part of a SIP Call-ID, the tenant or any party. A phone number may be written with punctuation.
            maxLength: 255
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageRecord"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List call records in order of end time
    post:
      description: Needs a token that may do everything.
      operationId: post-v1-records
      requestBody:
        content:
          application/json:
            schema:
              items:
                $ref: "#/components/schemas/Record"
              type:
                - array
                - "null"
        required: true
      responses:
        "204":
          description: No Content
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Add call records from a backup
  /v1/records.csv:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-records-csv
      parameters:
        - description: Calls that ended in this month, such as 2027-01.
          explode: false
          in: query
          name: month
          schema:
            description: Calls that ended in this month, such as 2027-01.
            type: string
        - description: Calls that ended at or after this date or time (RFC 3339; the offset may be left out).
          explode: false
          in: query
          name: since
          schema:
            description: Calls that ended at or after this date or time (RFC 3339; the offset may be left out).
            type: string
        - description: Calls that ended before this date or time.
          explode: false
          in: query
          name: until
          schema:
            description: Calls that ended before this date or time.
            type: string
        - description: Calls that ended within an hour of this time.
          explode: false
          in: query
          name: near
          schema:
            description: Calls that ended within an hour of this time.
            type: string
        - description: The time zone of the period and of the records' times, such as America/New_York. UTC if empty.
          explode: false
          in: query
          name: tz
          schema:
            description: The time zone of the period and of the records' times, such as America/New_York. UTC if empty.
            type: string
        - explode: false
          in: query
          name: id
          schema:
            type: string
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - explode: false
          in: query
          name: newest_first
          schema:
            type: boolean
        - description: A call's id, or part of a SIP Call-ID, the tenant or any party. A phone number may be written with punctuation.
          explode: false
          in: query
          name: q
          schema:
            description: A call's id, or part of a SIP Call-ID, the tenant or any party. A phone number may be written with punctuation.
            maxLength: 255
            type: string
        - description: A row for each leg, in place of one for each call.
          explode: false
          in: query
          name: legs
          schema:
            description: A row for each leg, in place of one for each call.
            type: boolean
      responses:
        "200":
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get call records as one CSV file
  /v1/records/complete:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-records-complete
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Completeness"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get the time up to which the records are complete
  /v1/records/packed:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-records-packed
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - description: Calls that ended in this month, such as 2027-01.
          explode: false
          in: query
          name: month
          schema:
            description: Calls that ended in this month, such as 2027-01.
            type: string
        - description: Calls that ended at or after this date or time (RFC 3339; the offset may be left out).
          explode: false
          in: query
          name: since
          schema:
            description: Calls that ended at or after this date or time (RFC 3339; the offset may be left out).
            type: string
        - description: Calls that ended before this date or time.
          explode: false
          in: query
          name: until
          schema:
            description: Calls that ended before this date or time.
            type: string
        - description: Calls that ended within an hour of this time.
          explode: false
          in: query
          name: near
          schema:
            description: Calls that ended within an hour of this time.
            type: string
        - description: The time zone of the period and of the records' times, such as America/New_York. UTC if empty.
          explode: false
          in: query
          name: tz
          schema:
            description: The time zone of the period and of the records' times, such as America/New_York. UTC if empty.
            type: string
        - explode: false
          in: query
          name: id
          schema:
            type: string
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - explode: false
          in: query
          name: newest_first
          schema:
            type: boolean
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageListUint8"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List call records as they are stored, for this build's own commands
  /v1/records/refused:
    get:
      description: Not for a tenant's token.
      operationId: get-v1-records-refused
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageRefused"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List the call records that the webhook refused
  /v1/records/refused/{id}/resend:
    post:
      description: Not for a tenant's token.
      operationId: post-v1-records-refused-by-id-resend
      parameters:
        - in: path
          name: id
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/None"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Send a refused record again; it has been taken once it is not listed
  /v1/registrations:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-registrations
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - description: Needs a tenant.
          explode: false
          in: query
          name: extension
          schema:
            description: Needs a tenant.
            type: string
        - description: The service address.
          explode: false
          in: query
          name: address
          schema:
            description: The service address.
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageRegistration"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List registrations
  /v1/restore:
    put:
      description: Needs a token that may do everything.
      operationId: put-v1-restore
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Restoration"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Restoration"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Say which backup is being restored; a cluster takes only one
  /v1/rooms:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-rooms
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - description: Part of the name, extension or number.
          explode: false
          in: query
          name: q
          schema:
            description: Part of the name, extension or number.
            maxLength: 255
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageTenantRoom"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List rooms
  /v1/routes:
    get:
      description: Not for a tenant's token.
      operationId: get-v1-routes
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - description: Part of the name, extension or number.
          explode: false
          in: query
          name: q
          schema:
            description: Part of the name, extension or number.
            maxLength: 255
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageRoute"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List routes
  /v1/routes/{name}:
    delete:
      description: Not for a tenant's token.
      operationId: delete-v1-routes-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Delete one route
    get:
      description: Not for a tenant's token.
      operationId: get-v1-routes-by-name
      parameters:
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Route"
          description: OK
          headers:
            ETag:
              schema:
                description: For the If-Match of a write.
                type: string
            Stayline-Secrets:
              schema:
                description: The fields, separated by commas, in which it has a password or PIN.
                type: string
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get one route
    patch:
      description: Not for a tenant's token.
      operationId: patch-v1-routes-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: {}
              type: object
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Change some fields of one route; null clears a field
    put:
      description: Not for a tenant's token.
      operationId: put-v1-routes-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Route"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Add or replace one route
  /v1/self:
    get:
      description: Not for a tenant's token.
      operationId: get-v1-self
      parameters:
        - description: Answer only once the node uses this version of the provisioning.
          explode: false
          in: query
          name: provisioning
          schema:
            description: Answer only once the node uses this version of the provisioning.
            format: int64
            minimum: 0
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Self"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Describe the node that answers
  /v1/self/calls/{id}:
    delete:
      description: Not for a tenant's token.
      operationId: delete-v1-self-calls-by-id
      parameters:
        - in: path
          name: id
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/None"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Hang up a call that the answering node owns
  /v1/self/calls/{id}/messages:
    get:
      description: Not for a tenant's token.
      operationId: list-v1-self-calls-by-id-messages
      parameters:
        - in: path
          name: id
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: "#/components/schemas/Message"
                type:
                  - array
                  - "null"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get a call's SIP messages at the answering node
  /v1/self/calls/{id}/orders:
    post:
      description: Not for a tenant's token.
      operationId: post-v1-self-calls-by-id-orders
      parameters:
        - in: path
          name: id
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Order"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/None"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Give an order to a call that the answering node owns
  /v1/self/profiles/{kind}:
    get:
      description: Not for a tenant's token.
      operationId: get-v1-self-profiles-by-kind
      parameters:
        - description: A cpu profile takes 30 s.
          in: path
          name: kind
          required: true
          schema:
            description: A cpu profile takes 30 s.
            enum:
              - cpu
              - heap
              - goroutine
            type: string
      responses:
        "200":
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get a profile of the answering node, for `go tool pprof`
  /v1/service:
    get:
      description: A tenant's token sees only that tenant. Needs the scope wallboard or read.
      operationId: get-v1-service
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Service"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Check that the cluster carries calls
  /v1/status:
    get:
      description: Not for a tenant's token.
      operationId: get-v1-status
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Status"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List the nodes and what they hold
  /v1/takeovers:
    get:
      description: Not for a tenant's token.
      operationId: get-v1-takeovers
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageTakeover"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List recent takeovers
  /v1/tenants:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-tenants
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - description: Part of the name, extension or number.
          explode: false
          in: query
          name: q
          schema:
            description: Part of the name, extension or number.
            maxLength: 255
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageTenant"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List tenants
  /v1/tenants/{name}:
    delete:
      description: Not for a tenant's token.
      operationId: delete-v1-tenants-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Delete one tenant
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-tenants-by-name
      parameters:
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Tenant"
          description: OK
          headers:
            ETag:
              schema:
                description: For the If-Match of a write.
                type: string
            Stayline-Secrets:
              schema:
                description: The fields, separated by commas, in which it has a password or PIN.
                type: string
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get one tenant
    patch:
      description: A tenant's token sees only that tenant.
      operationId: patch-v1-tenants-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: {}
              type: object
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Change some fields of one tenant; null clears a field
    put:
      description: Not for a tenant's token.
      operationId: put-v1-tenants-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Tenant"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Add or replace one tenant
  /v1/tenants/{tenant}/agents/{name}:
    get:
      description: A tenant's token sees only that tenant. Needs the scope wallboard or read.
      operationId: get-v1-tenants-by-tenant-agents-by-name
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Agent"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get one agent
    put:
      description: A tenant's token sees only that tenant.
      operationId: put-v1-tenants-by-tenant-agents-by-name
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/AgentChange"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Agent"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Log an agent in or out, pause it, or end its wrap-up
  /v1/tenants/{tenant}/destinations:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-tenants-by-tenant-destinations
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - description: Part of the destination or of its name.
          explode: false
          in: query
          name: q
          schema:
            description: Part of the destination or of its name.
            maxLength: 255
            type: string
        - description: Describe these destinations, in place of a search.
          explode: false
          in: query
          name: only
          schema:
            description: Describe these destinations, in place of a search.
            items:
              type: string
            maxItems: 200
            type:
              - array
              - "null"
        - description: How many of each kind a search gives.
          explode: false
          in: query
          name: each
          schema:
            default: 8
            description: How many of each kind a search gives.
            format: int64
            maximum: 100
            minimum: 1
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageTarget"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Find a tenant's extensions and mailboxes
  /v1/tenants/{tenant}/groups/{name}:
    delete:
      description: A tenant's token sees only that tenant.
      operationId: delete-v1-tenants-by-tenant-groups-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Delete one group
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-tenants-by-tenant-groups-by-name
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/TenantGroup"
          description: OK
          headers:
            ETag:
              schema:
                description: For the If-Match of a write.
                type: string
            Stayline-Secrets:
              schema:
                description: The fields, separated by commas, in which it has a password or PIN.
                type: string
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get one group
    patch:
      description: A tenant's token sees only that tenant.
      operationId: patch-v1-tenants-by-tenant-groups-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: {}
              type: object
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Change some fields of one group; null clears a field
    put:
      description: A tenant's token sees only that tenant.
      operationId: put-v1-tenants-by-tenant-groups-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/TenantGroup"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Add or replace one group
  /v1/tenants/{tenant}/mailboxes/{extension}:
    delete:
      description: A tenant's token sees only that tenant.
      operationId: delete-v1-tenants-by-tenant-mailboxes-by-extension
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: extension
          required: true
          schema:
            type: string
      responses:
        "204":
          description: No Content
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Delete a mailbox's messages, its greeting and a PIN that was set by phone
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-tenants-by-tenant-mailboxes-by-extension
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: extension
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Mailbox"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get a mailbox's counts and its tenant's use of the quota
  /v1/tenants/{tenant}/mailboxes/{extension}/greeting:
    delete:
      description: A tenant's token sees only that tenant.
      operationId: delete-v1-tenants-by-tenant-mailboxes-by-extension-greeting
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: extension
          required: true
          schema:
            type: string
      responses:
        "204":
          description: No Content
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Go back to the spoken greeting
    get:
      description: A tenant's token sees only that tenant.
      operationId: list-v1-tenants-by-tenant-mailboxes-by-extension-greeting
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: extension
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            audio/wav:
              schema:
                contentMediaType: application/octet-stream
                format: binary
                type: string
          description: OK
          headers:
            Content-Disposition:
              schema:
                type: string
            Content-Type:
              schema:
                type: string
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get a mailbox's greeting as a WAV file
    put:
      description: A tenant's token sees only that tenant.
      operationId: put-v1-tenants-by-tenant-mailboxes-by-extension-greeting
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: extension
          required: true
          schema:
            type: string
      requestBody:
        content:
          audio/wav:
            schema:
              contentMediaType: application/octet-stream
              format: binary
              type: string
        required: true
      responses:
        "204":
          description: No Content
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Replace a mailbox's greeting with a WAV file
  /v1/tenants/{tenant}/mailboxes/{extension}/pin:
    delete:
      description: A tenant's token sees only that tenant.
      operationId: delete-v1-tenants-by-tenant-mailboxes-by-extension-pin
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: extension
          required: true
          schema:
            type: string
      responses:
        "204":
          description: No Content
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Unlock a mailbox, and go back to its provisioned PIN
  /v1/tenants/{tenant}/menus/{name}:
    delete:
      description: A tenant's token sees only that tenant.
      operationId: delete-v1-tenants-by-tenant-menus-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Delete one menu
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-tenants-by-tenant-menus-by-name
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/TenantMenu"
          description: OK
          headers:
            ETag:
              schema:
                description: For the If-Match of a write.
                type: string
            Stayline-Secrets:
              schema:
                description: The fields, separated by commas, in which it has a password or PIN.
                type: string
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get one menu
    patch:
      description: A tenant's token sees only that tenant.
      operationId: patch-v1-tenants-by-tenant-menus-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: {}
              type: object
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Change some fields of one menu; null clears a field
    put:
      description: A tenant's token sees only that tenant.
      operationId: put-v1-tenants-by-tenant-menus-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/TenantMenu"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Add or replace one menu
  /v1/tenants/{tenant}/parking/{name}:
    delete:
      description: A tenant's token sees only that tenant.
      operationId: delete-v1-tenants-by-tenant-parking-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Delete one parking
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-tenants-by-tenant-parking-by-name
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/TenantParking"
          description: OK
          headers:
            ETag:
              schema:
                description: For the If-Match of a write.
                type: string
            Stayline-Secrets:
              schema:
                description: The fields, separated by commas, in which it has a password or PIN.
                type: string
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get one parking
    patch:
      description: A tenant's token sees only that tenant.
      operationId: patch-v1-tenants-by-tenant-parking-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: {}
              type: object
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Change some fields of one parking; null clears a field
    put:
      description: A tenant's token sees only that tenant.
      operationId: put-v1-tenants-by-tenant-parking-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/TenantParking"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Add or replace one parking
  /v1/tenants/{tenant}/phones/{name}:
    delete:
      description: A tenant's token sees only that tenant.
      operationId: delete-v1-tenants-by-tenant-phones-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Delete one phone
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-tenants-by-tenant-phones-by-name
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/TenantPhone"
          description: OK
          headers:
            ETag:
              schema:
                description: For the If-Match of a write.
                type: string
            Stayline-Secrets:
              schema:
                description: The fields, separated by commas, in which it has a password or PIN.
                type: string
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get one phone
    patch:
      description: A tenant's token sees only that tenant.
      operationId: patch-v1-tenants-by-tenant-phones-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: {}
              type: object
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Change some fields of one phone; null clears a field
    put:
      description: A tenant's token sees only that tenant.
      operationId: put-v1-tenants-by-tenant-phones-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/TenantPhone"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Add or replace one phone
  /v1/tenants/{tenant}/queues/{name}:
    delete:
      description: A tenant's token sees only that tenant.
      operationId: delete-v1-tenants-by-tenant-queues-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Delete one queue
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-tenants-by-tenant-queues-by-name
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/TenantQueue"
          description: OK
          headers:
            ETag:
              schema:
                description: For the If-Match of a write.
                type: string
            Stayline-Secrets:
              schema:
                description: The fields, separated by commas, in which it has a password or PIN.
                type: string
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get one queue
    patch:
      description: A tenant's token sees only that tenant.
      operationId: patch-v1-tenants-by-tenant-queues-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: {}
              type: object
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Change some fields of one queue; null clears a field
    put:
      description: A tenant's token sees only that tenant.
      operationId: put-v1-tenants-by-tenant-queues-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/TenantQueue"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Add or replace one queue
  /v1/tenants/{tenant}/queues/{name}/callers:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-tenants-by-tenant-queues-by-name-callers
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageWaiter"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List the callers who wait in a queue, in order
  /v1/tenants/{tenant}/queues/{name}/report:
    get:
      description: A tenant's token sees only that tenant. Needs the scope wallboard or read.
      operationId: get-v1-tenants-by-tenant-queues-by-name-report
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Report"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get one queue's counts of callers and agents
  /v1/tenants/{tenant}/rooms/{name}:
    delete:
      description: A tenant's token sees only that tenant.
      operationId: delete-v1-tenants-by-tenant-rooms-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Delete one room
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-tenants-by-tenant-rooms-by-name
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/TenantRoom"
          description: OK
          headers:
            ETag:
              schema:
                description: For the If-Match of a write.
                type: string
            Stayline-Secrets:
              schema:
                description: The fields, separated by commas, in which it has a password or PIN.
                type: string
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get one room
    patch:
      description: A tenant's token sees only that tenant.
      operationId: patch-v1-tenants-by-tenant-rooms-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: {}
              type: object
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Change some fields of one room; null clears a field
    put:
      description: A tenant's token sees only that tenant.
      operationId: put-v1-tenants-by-tenant-rooms-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/TenantRoom"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Add or replace one room
  /v1/tenants/{tenant}/rooms/{name}/meeting:
    get:
      description: A tenant's token sees only that tenant.
      operationId: get-v1-tenants-by-tenant-rooms-by-name-meeting
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Meeting"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get who is in a conference room
    patch:
      description: A tenant's token sees only that tenant.
      operationId: patch-v1-tenants-by-tenant-rooms-by-name-meeting
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Lock"
        required: true
      responses:
        "204":
          description: No Content
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Lock or unlock a conference room
  /v1/tenants/{tenant}/rooms/{name}/meeting/parties/{id}:
    delete:
      description: A tenant's token sees only that tenant.
      operationId: delete-v1-tenants-by-tenant-rooms-by-name-meeting-parties-by-id
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
        - in: path
          name: id
          required: true
          schema:
            type: string
        - description: Any text of your own. A request that repeats it is not carried out again.
          in: header
          name: Idempotency-Key
          schema:
            description: Any text of your own. A request that repeats it is not carried out again.
            maxLength: 255
            type: string
      responses:
        "204":
          description: No Content
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Remove a party from its room
    patch:
      description: A tenant's token sees only that tenant.
      operationId: patch-v1-tenants-by-tenant-rooms-by-name-meeting-parties-by-id
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
        - in: path
          name: id
          required: true
          schema:
            type: string
        - description: Any text of your own. A request that repeats it is not carried out again.
          in: header
          name: Idempotency-Key
          schema:
            description: Any text of your own. A request that repeats it is not carried out again.
            maxLength: 255
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Mute"
        required: true
      responses:
        "204":
          description: No Content
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Mute or unmute a party
  /v1/tenants/{tenant}/sounds/{name}:
    get:
      description: A tenant's token sees only that tenant.
      operationId: list-v1-tenants-by-tenant-sounds-by-name
      parameters:
        - in: path
          name: tenant
          required: true
          schema:
            type: string
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            audio/wav:
              schema:
                contentMediaType: application/octet-stream
                format: binary
                type: string
          description: OK
          headers:
            Content-Disposition:
              schema:
                type: string
            Content-Type:
              schema:
                type: string
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get a tenant's music, prompt or menu's greeting as a WAV file
  /v1/token:
    get:
      description: Any token will do.
      operationId: get-v1-token
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Grant"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get what the caller's token may do
  /v1/tokens:
    get:
      description: Not for a tenant's token.
      operationId: get-v1-tokens
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageGrant"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List issued tokens
    post:
      description: Needs a token that may do everything.
      operationId: post-v1-tokens
      parameters:
        - description: A random text, the same in each copy of this request. Each copy gets the same token.
          in: header
          name: Idempotency-Key
          schema:
            description: A random text, the same in each copy of this request. Each copy gets the same token.
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Grant"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Issued"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Issue a token
  /v1/tokens/{name}:
    delete:
      description: Needs a token that may do everything.
      operationId: delete-v1-tokens-by-name
      parameters:
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/None"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Revoke a token
  /v1/trunks:
    get:
      description: Not for a tenant's token.
      operationId: get-v1-trunks
      parameters:
        - description: The previous page's next.
          explode: false
          in: query
          name: cursor
          schema:
            description: The previous page's next.
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            maximum: 5000
            minimum: 1
            type: integer
        - explode: false
          in: query
          name: tenant
          schema:
            type: string
        - description: Part of the name, extension or number.
          explode: false
          in: query
          name: q
          schema:
            description: Part of the name, extension or number.
            maxLength: 255
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageTrunk"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List trunks
  /v1/trunks/{name}:
    delete:
      description: Not for a tenant's token.
      operationId: delete-v1-trunks-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Delete one trunk
    get:
      description: Not for a tenant's token.
      operationId: get-v1-trunks-by-name
      parameters:
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Trunk"
          description: OK
          headers:
            ETag:
              schema:
                description: For the If-Match of a write.
                type: string
            Stayline-Secrets:
              schema:
                description: The fields, separated by commas, in which it has a password or PIN.
                type: string
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Get one trunk
    patch:
      description: Not for a tenant's token.
      operationId: patch-v1-trunks-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: {}
              type: object
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Change some fields of one trunk; null clears a field
    put:
      description: Not for a tenant's token.
      operationId: put-v1-trunks-by-name
      parameters:
        - description: The ETag of a GET. The answer is 412 if the thing has changed since.
          in: header
          name: If-Match
          schema:
            type: string
        - description: With *, the answer is 412 if the thing exists.
          in: header
          name: If-None-Match
          schema:
            type: string
        - description: The answer is 428 without one of those headers. A node of an earlier release, which would ignore them, refuses this parameter.
          in: query
          name: conditional
          schema:
            type: boolean
        - in: path
          name: name
          required: true
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Trunk"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Changed"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Add or replace one trunk
  /v1/upgrade/finish:
    post:
      description: Needs a token that may do everything.
      operationId: post-v1-upgrade-finish
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Upgraded"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: Raise the cluster's level once every node is upgraded; there is no way back
  /v1/warnings:
    get:
      description: Not for a tenant's token.
      operationId: get-v1-warnings
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PageString"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token: []
      summary: List what is provisioned in a way that is unlikely to be meant
