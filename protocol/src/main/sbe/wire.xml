<?xml version="1.0" encoding="UTF-8"?>
<!-- Every datagram: an envelope, one message, an 8-byte MAC, then optional zero padding. See docs/protocols.md. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="hearthcast.wire" id="1" version="2" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="groupSizeEncoding">
      <type name="blockLength" primitiveType="uint8"/>
      <type name="numInGroup" primitiveType="uint8"/>
    </composite>
    <composite name="Endpoint" description="An IPv6 or IPv4-mapped address and a port. All zero is none.">
      <type name="high" primitiveType="int64"/>
      <type name="low" primitiveType="int64"/>
      <type name="port" primitiveType="uint16"/>
    </composite>
    <enum name="Router" encodingType="uint8" description="What a home has learned about its way to the IPv4 internet.">
      <validValue name="OPEN" description="A public address that anyone can reach.">0</validValue>
      <validValue name="RESTRICTED" description="One public port, open at least to every port of a host that the home has sent to.">1</validValue>
      <validValue name="PORT_RESTRICTED" description="One public port, open only to where the home has sent. Also: not known yet.">2</validValue>
      <validValue name="SYMMETRIC" description="Another public port for each destination.">3</validValue>
    </enum>
    <composite name="Candidates" description="How a home may be reached, apart from the address that its datagrams come from.">
      <ref name="router" type="Router"/>
      <ref name="lan" type="Endpoint"/>
      <ref name="ipv6" type="Endpoint"/>
    </composite>
    <composite name="Permit" description="A grant, less its box and holder. The grant's key is derived from all of it.">
      <type name="term" primitiveType="int64"/>
      <type name="number" primitiveType="int32"/>
      <type name="epoch" primitiveType="uint8"/>
      <type name="segment" primitiveType="int64"/>
      <type name="segments" primitiveType="uint8"/>
      <type name="stripe" primitiveType="int32"/>
      <type name="startByUs" primitiveType="int64"/>
      <type name="lifeUs" primitiveType="int32"/>
      <type name="mint" primitiveType="int64"/>
    </composite>
    <enum name="Verdict" encodingType="uint8">
      <validValue name="CREDITED" description="Credited exactly once, now or earlier.">0</validValue>
      <validValue name="REJECTED" description="Never credited.">1</validValue>
      <validValue name="EXPIRED" description="Too old to judge.">2</validValue>
    </enum>
    <composite name="Habits" description="The box's own past, for the availability predictor.">
      <type name="uptimeS" primitiveType="float"/>
      <type name="departuresPerDay" primitiveType="float"/>
      <type name="habit" primitiveType="float"/>
    </composite>
    <enum name="Outcome" encodingType="uint8">
      <validValue name="UNUSED" description="Nothing is said about the box.">0</validValue>
      <validValue name="DELIVERED">1</validValue>
      <validValue name="SLOW">2</validValue>
      <validValue name="SILENT">3</validValue>
      <validValue name="BROKEN">4</validValue>
      <validValue name="TURNED_AWAY">5</validValue>
      <validValue name="CORRUPT">6</validValue>
      <validValue name="UNREACHABLE" description="The two never connected.">7</validValue>
    </enum>
    <composite name="Review" description="What became of one grant. It also ends the grant's booking.">
      <type name="box" primitiveType="int64"/>
      <type name="grant" primitiveType="int32"/>
      <type name="mint" primitiveType="int64"/>
      <ref name="outcome" type="Outcome"/>
      <type name="bytesPerS" primitiveType="float"/>
    </composite>
    <enum name="Standing" encodingType="uint8">
      <validValue name="GOOD">0</validValue>
      <validValue name="UNKNOWN" description="The shard does not have this term at this address.">1</validValue>
      <validValue name="DRAINING" description="Move to another shard soon.">2</validValue>
      <validValue name="ROLL_CALL" description="Beat at once, to show that you are still there.">3</validValue>
    </enum>
    <enum name="Purpose" encodingType="uint8">
      <validValue name="PLAY">0</validValue>
      <validValue name="STARTUP" description="A person is waiting.">1</validValue>
      <validValue name="RELAY" description="A relay's own supply.">2</validValue>
      <validValue name="STOCK" description="A background copy, from boxes.">3</validValue>
      <validValue name="SEED" description="A background copy that may come from the origin.">4</validValue>
    </enum>
    <enum name="Progress" encodingType="uint8">
      <validValue name="READY" description="Nothing is asked for. It also serves to punch.">0</validValue>
      <validValue name="QUEUED">1</validValue>
      <validValue name="LEASED">2</validValue>
      <validValue name="REFUSED">3</validValue>
    </enum>
    <set name="AskFlags" encodingType="uint16">
      <choice name="first" description="The first ask for this need, and so a measure of demand.">0</choice>
      <choice name="central" description="The origin will do.">1</choice>
      <choice name="flexible" description="The shard may lower the rung to share out a shortage.">2</choice>
      <choice name="lastResort" description="Any rung is better than none.">3</choice>
      <choice name="urgent" description="There is no time to ask again later.">4</choice>
      <choice name="distrust" description="Boxes have failed this segment, so take it from the origin if that can be had.">5</choice>
      <choice name="crowd" description="The channel's anchor shard is full.">6</choice>
      <choice name="buffered" description="The viewer reads ahead, so it can wait its turn at a box.">7</choice>
      <choice name="congested" description="Answers have been late or lost, so shards may be behind with their datagrams.">8</choice>
      <choice name="nowhereElse" description="No other region is left to try, so a box with no time is better than none.">9</choice>
    </set>
    <set name="AnswerFlags" encodingType="uint8">
      <choice name="covered" description="The grants cover all that was needed.">0</choice>
      <choice name="shortage" description="Most asks find no box here, so asking the other shard is futile.">1</choice>
      <choice name="crowd" description="This channel has outgrown its anchor shard: ask your own.">2</choice>
      <choice name="overLimit">3</choice>
      <choice name="single" description="Boxes are too busy to be booked ahead: ask for each segment when it is needed.">4</choice>
      <choice name="congested" description="Many askers find this shard behind: hold back.">5</choice>
    </set>
  </types>

  <sbe:message name="Envelope" id="99" description="Precedes the header. Names the key that seals the datagram, in both directions.">
    <field name="home" id="1" type="int64"/>
    <field name="epoch" id="2" type="uint8"/>
    <field name="sealedBytes" id="3" type="uint16"/>
  </sbe:message>

  <!-- Home and shard -->
  <sbe:message name="Hello" id="40" description="Asks where the home is seen from. Padded to the size of its replies.">
    <field name="clockUs" id="1" type="int64"/>
    <field name="server" id="2" type="int64" description="Echoed, so that the home can tell who answers."/>
    <field name="aside" id="3" type="uint8" description="Also answer from another port."/>
  </sbe:message>
  <sbe:message name="Welcome" id="41" description="The cookie is valid for this incarnation of the shard and this address only.">
    <field name="clockUs" id="1" type="int64"/>
    <field name="server" id="2" type="int64"/>
    <field name="aside" id="3" type="uint8"/>
    <field name="seen" id="4" type="Endpoint"/>
    <field name="stampUs" id="5" type="int64"/>
    <field name="cookie" id="6" type="int64"/>
    <field name="wallMs" id="7" type="int64"/>
  </sbe:message>

  <!-- Box and shard -->
  <sbe:message name="Join" id="42" description="Opens a term.">
    <field name="term" id="1" type="int64"/>
    <field name="stampUs" id="2" type="int64"/>
    <field name="cookie" id="3" type="int64"/>
    <field name="clockUs" id="4" type="int64"/>
    <field name="again" id="5" type="uint8" description="The box was serving before, so others may be on their way too."/>
    <field name="slots" id="6" type="uint8"/>
    <field name="uplinkBytesPerS" id="7" type="int64"/>
    <field name="cacheBytes" id="8" type="int64"/>
    <field name="busyShare" id="9" type="float" description="Of its time, taken by runs that this shard has not booked."/>
    <field name="candidates" id="10" type="Candidates"/>
    <field name="habits" id="11" type="Habits"/>
  </sbe:message>
  <sbe:message name="Beat" id="43" description="The box is still there.">
    <field name="term" id="1" type="int64"/>
    <field name="clockUs" id="2" type="int64"/>
    <field name="wantsAck" id="3" type="uint8"/>
    <field name="leaving" id="4" type="uint8"/>
    <field name="habits" id="5" type="Habits"/>
    <field name="newestGrant" id="6" type="int32" description="The highest that the box has heard of in this term, or -1."/>
    <field name="active" id="7" type="int64" description="Bit n is set if the grant n before that one is in use, or still may be."/>
    <field name="bytesPerS" id="8" type="float" description="About the fastest that it has lately uploaded, or 0."/>
  </sbe:message>
  <sbe:message name="Ack" id="44" description="The shard's view of a term.">
    <field name="term" id="1" type="int64"/>
    <field name="standing" id="2" type="Standing"/>
    <field name="stampUs" id="3" type="int64"/>
    <field name="digest" id="4" type="int64" description="Of the shelves that the shard has on record for the box."/>
    <field name="beatUs" id="5" type="int32" description="How often to beat. A small shard can afford to hear its boxes more often."/>
  </sbe:message>
  <sbe:message name="Stock" id="45" description="Shelves that the box holds.">
    <field name="term" id="1" type="int64"/>
    <field name="sequence" id="2" type="int32"/>
    <field name="page" id="3" type="int16" description="Counts from 0 through a full list; -1 for a change."/>
    <field name="usedBytes" id="4" type="int64"/>
    <field name="idle" id="5" type="uint8" description="The box has no Fill in hand."/>
    <group name="shelves" id="6">
      <field name="shelf" id="7" type="int32"/>
      <field name="cells" id="8" type="int32"/>
    </group>
  </sbe:message>
  <sbe:message name="Fill" id="46" description="Tells a box to copy cells of a shelf.">
    <field name="term" id="1" type="int64"/>
    <field name="stampUs" id="2" type="int64"/>
    <field name="shelf" id="3" type="int32"/>
    <field name="cells" id="4" type="int32"/>
    <field name="displace" id="5" type="uint8" description="Other shelves may be dropped to make room."/>
    <field name="seed" id="6" type="uint8" description="The origin may be asked."/>
  </sbe:message>
  <sbe:message name="Notice" id="47" description="Introduces the holder of a grant, so that the box can punch towards it.">
    <field name="holder" id="1" type="int64"/>
    <field name="permit" id="2" type="Permit"/>
    <field name="address" id="3" type="Endpoint"/>
    <field name="alternate" id="4" type="Endpoint"/>
  </sbe:message>

  <!-- Viewer and shard -->
  <sbe:message name="Ask" id="48" description="Asks for sources of a run. Padded to the size of the largest answer.">
    <field name="number" id="1" type="int64" description="Rises with every ask of a home."/>
    <field name="segment" id="2" type="int64" description="The first of the run."/>
    <field name="whole" id="3" type="int32" description="The chunks that the home wants of each segment: all, or a relay's stripe."/>
    <field name="unbooked" id="4" type="int32" description="Those that have no source for the run."/>
    <field name="missing" id="5" type="int32" description="Those of the first segment that must come within slackUs."/>
    <field name="slackUs" id="6" type="int32"/>
    <field name="purpose" id="7" type="Purpose"/>
    <field name="flags" id="8" type="AskFlags"/>
    <field name="spares" id="9" type="uint8" description="How many further boxes to name, in case some cannot be reached."/>
    <field name="lineBytesPerS" id="10" type="float" description="The speed of the home's own line, if that is its limit."/>
    <field name="candidates" id="11" type="Candidates"/>
    <group name="avoid" id="12">
      <field name="source" id="13" type="int64" description="A box, or the complement of an origin's place in the directory."/>
    </group>
    <group name="reviews" id="14">
      <field name="review" id="15" type="Review"/>
    </group>
  </sbe:message>
  <sbe:message name="Answer" id="49" description="Grants runs on boxes, a lease on an origin, both or neither.">
    <field name="number" id="1" type="int64"/>
    <field name="track" id="2" type="uint8" description="Of the grants."/>
    <field name="advised" id="3" type="uint8" description="The track that this viewer should take while supply stays as it is."/>
    <field name="flags" id="4" type="AnswerFlags"/>
    <field name="retryUs" id="5" type="int32"/>
    <field name="liveEdge" id="6" type="int32" description="The newest published segment, or -1."/>
    <field name="edgeAgeUs" id="7" type="int32"/>
    <field name="down" id="8" type="int64" description="Bit n is set if the region's shard n is known to be down."/>
    <group name="grants" id="9">
      <field name="box" id="10" type="int64"/>
      <field name="permit" id="11" type="Permit"/>
      <field name="key0" id="12" type="int64" description="With key1, the grant's key, encrypted under the holder's."/>
      <field name="key1" id="13" type="int64"/>
      <field name="booked" id="14" type="int32" description="The chunks of each segment that the box has time for; 0 for a spare."/>
      <field name="bytesPerS" id="15" type="float"/>
      <field name="open" id="16" type="uint8" description="The box needs no punching."/>
      <field name="address" id="17" type="Endpoint"/>
      <field name="alternate" id="18" type="Endpoint"/>
    </group>
    <group name="central" id="19">
      <field name="origin" id="20" type="uint8" description="Its place in the directory."/>
      <field name="term" id="21" type="int64"/>
      <field name="number" id="22" type="int32"/>
      <field name="expiresUs" id="23" type="int64" description="On the origin's clock."/>
      <field name="durationUs" id="24" type="int32" description="Counted from when the shard read the ask."/>
      <field name="chunks" id="25" type="uint8"/>
      <field name="seal" id="26" type="int64"/>
      <field name="key0" id="27" type="int64" description="With key1, the lease's secret, encrypted under the holder's key."/>
      <field name="key1" id="28" type="int64"/>
    </group>
  </sbe:message>
  <sbe:message name="Report" id="50" description="A review that cannot wait for the next ask.">
    <field name="review" id="1" type="Review"/>
  </sbe:message>
  <sbe:message name="Stale" id="51" description="The ask was numbered too low, as after a restart with a wrong clock.">
    <field name="highest" id="1" type="int64"/>
  </sbe:message>

  <!-- Viewer and box. The envelope names the recipient, and the grant's key makes the MAC. -->
  <sbe:message name="Request" id="52" description="Asks for a lease. It replaces any of a lower number; one for no chunks only connects, or withdraws.">
    <field name="holder" id="1" type="int64"/>
    <field name="permit" id="2" type="Permit"/>
    <field name="number" id="3" type="int32"/>
    <field name="stampUs" id="4" type="int64" description="On the holder's clock. It rises with every repeat."/>
    <field name="segment" id="5" type="int64"/>
    <field name="first" id="6" type="uint8"/>
    <field name="end" id="7" type="uint8"/>
    <field name="dueUs" id="8" type="int32" description="How soon the chunks are needed. The box serves the earliest first."/>
  </sbe:message>
  <sbe:message name="Status" id="53" description="What has become of a request.">
    <field name="box" id="1" type="int64"/>
    <field name="term" id="2" type="int64"/>
    <field name="grant" id="3" type="int32"/>
    <field name="number" id="4" type="int32"/>
    <field name="progress" id="5" type="Progress"/>
    <field name="stampUs" id="6" type="int64" description="The request's."/>
    <field name="heldUs" id="7" type="int32" description="Since the box read that stamp."/>
    <field name="waitUs" id="8" type="int32" description="If queued, the expected wait; if leased, how long the lease has left."/>
    <field name="lease" id="9" type="int32"/>
    <field name="expiresUs" id="10" type="int64" description="On the box's clock."/>
    <field name="seal" id="11" type="int64"/>
  </sbe:message>

  <!-- Shard and origin -->
  <sbe:message name="Want" id="20" description="A shard asks for a share of the cap.">
    <field name="stampUs" id="1" type="int64"/>
    <field name="bytesPerS" id="2" type="int64"/>
    <field name="shard" id="3" type="int64" description="Its address in the directory, which is where the answer goes."/>
    <field name="origin" id="4" type="uint8" sinceVersion="2" description="The origin's place in the directory. The answer repeats it, since it may come from another address."/>
  </sbe:message>
  <sbe:message name="Share" id="21" description="Lends a share of the cap for a short while.">
    <field name="stampUs" id="1" type="int64"/>
    <field name="term" id="2" type="int64" description="Random for each start of the origin."/>
    <field name="originClockUs" id="3" type="int64"/>
    <field name="bytesPerS" id="4" type="int64"/>
    <field name="backlogUs" id="5" type="int32"/>
    <field name="capBytesPerS" id="6" type="int64"/>
    <field name="down" id="7" type="int64" sinceVersion="2" description="Bit n is set if shard n of this one's region has fallen silent."/>
    <field name="origin" id="8" type="uint8" sinceVersion="2"/>
  </sbe:message>
  <sbe:message name="Published" id="22" description="The newest segments of live renditions.">
    <group name="edges" id="1">
      <field name="segment" id="2" type="int64"/>
    </group>
  </sbe:message>

  <!-- Box and ledger -->
  <sbe:message name="Submit" id="39" description="A box hands receipts to its ledger group. Id 30 is the same without the form.">
    <field name="batch" id="1" type="int64"/>
    <group name="receipts" id="2">
      <field name="term" id="3" type="int64"/>
      <field name="number" id="4" type="int32"/>
      <field name="holder" id="5" type="int64"/>
      <field name="epoch" id="6" type="uint8"/>
      <field name="bytes" id="7" type="int32"/>
      <field name="mint" id="8" type="int64"/>
      <field name="proof" id="9" type="int64"/>
      <field name="form" id="10" type="uint8"/>
    </group>
  </sbe:message>
  <sbe:message name="Settled" id="31" description="One verdict for each receipt of the batch, in order, sent after commit.">
    <field name="batch" id="1" type="int64"/>
    <group name="verdicts" id="2">
      <field name="verdict" id="3" type="Verdict"/>
    </group>
  </sbe:message>
  <sbe:message name="Redirect" id="32" description="This replica cannot take the batch now.">
    <field name="batch" id="1" type="int64"/>
    <field name="leader" id="2" type="int8" description="Index of the replica to try, or -1 if unknown."/>
    <field name="retryMs" id="3" type="int32"/>
  </sbe:message>
  <sbe:message name="Recall" id="33" description="A box asks for its highest credited term. Padded to the size of the answer.">
    <field name="batch" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="Recalled" id="34" description="Sent after commit, so it covers every receipt settled before the Recall.">
    <field name="batch" id="1" type="int64"/>
    <field name="term" id="2" type="int64" description="0 if the box has no credit."/>
  </sbe:message>
</sbe:messageSchema>
