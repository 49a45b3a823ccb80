<?xml version="1.0" encoding="UTF-8"?>
<!-- Every datagram: an envelope, one message, an 8-byte MAC, then optional zero padding. See docs/protocols.md. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="hearthcast.wire" id="1" version="1" byteOrder="littleEndian">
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
    <composite name="Pledge" description="The box is bound until remainingUs after it sent this, which was heldUs after it received stampUs.">
      <type name="term" primitiveType="int64"/>
      <type name="stampUs" primitiveType="int64"/>
      <type name="heldUs" primitiveType="int32"/>
      <type name="remainingUs" primitiveType="int32"/>
      <type name="boxClockUs" primitiveType="int64"/>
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
    <composite name="Review" description="What became of one lease. It also gives the lease up.">
      <type name="box" primitiveType="int64"/>
      <type name="number" primitiveType="int32"/>
      <type name="mint" primitiveType="int64"/>
      <ref name="outcome" type="Outcome"/>
      <type name="bytesPerS" primitiveType="float"/>
    </composite>
    <enum name="Standing" encodingType="uint8">
      <validValue name="GOOD">0</validValue>
      <validValue name="UNKNOWN" description="This incarnation of the shard was not lent the term.">1</validValue>
      <validValue name="DRAINING" description="Move to another shard soon.">2</validValue>
      <validValue name="ROLL_CALL" description="Renew at once, to show that you are still there.">3</validValue>
    </enum>
    <enum name="Purpose" encodingType="uint8">
      <validValue name="PLAY">0</validValue>
      <validValue name="STARTUP" description="A person is waiting.">1</validValue>
      <validValue name="FOLLOW" description="A relay's copy. The shard holds the ask until a source is free.">2</validValue>
      <validValue name="STOCK" description="A background copy.">3</validValue>
      <validValue name="SEED" description="A relay's copy that its own shard has no source for.">4</validValue>
    </enum>
    <enum name="Outcome" encodingType="uint8">
      <validValue name="UNUSED">0</validValue>
      <validValue name="DELIVERED">1</validValue>
      <validValue name="SLOW">2</validValue>
      <validValue name="SILENT">3</validValue>
      <validValue name="BROKEN">4</validValue>
      <validValue name="TURNED_AWAY">5</validValue>
      <validValue name="CORRUPT">6</validValue>
    </enum>
    <set name="AskFlags" encodingType="uint8">
      <choice name="first" description="The request's first ask, and so a measure of demand.">0</choice>
      <choice name="central" description="The origin will do.">1</choice>
      <choice name="flexible" description="The shard may lower the rung to share out a shortage.">2</choice>
      <choice name="lastResort" description="Any rung is better than none.">3</choice>
      <choice name="rescue" description="A source has failed or is late, so this is a retry or a hedge.">4</choice>
      <choice name="hot" description="Another shard has said that this rendition is spread by relays.">5</choice>
    </set>
    <set name="AnswerFlags" encodingType="uint8">
      <choice name="shortage" description="Most asks find no box here, so waiting is futile.">0</choice>
      <choice name="held" description="Boxes here hold the segment, though they may be busy.">1</choice>
      <choice name="hot" description="Relays spread this rendition; ask your home shard first.">2</choice>
      <choice name="overLimit">3</choice>
    </set>
  </types>

  <sbe:message name="Envelope" id="99" description="Precedes the header. Names the key that seals the datagram, in both directions.">
    <field name="home" id="1" type="int64"/>
    <field name="epoch" id="2" type="uint8"/>
    <field name="sealedBytes" id="3" type="uint16"/>
  </sbe:message>

  <!-- Box and shard -->
  <sbe:message name="Hello" id="1" description="A box looks for a shard to lend to.">
    <field name="boxClockUs" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="Welcome" id="2" description="Gives the box a time stamp to pledge from. The cookie is valid for this incarnation and address only.">
    <field name="boxClockUs" id="1" type="int64"/>
    <field name="stampUs" id="2" type="int64"/>
    <field name="cookie" id="3" type="int64"/>
    <field name="wallMs" id="4" type="int64"/>
  </sbe:message>
  <sbe:message name="Lend" id="3" description="Opens a term.">
    <field name="pledge" id="1" type="Pledge"/>
    <field name="cookie" id="2" type="int64"/>
    <field name="slots" id="3" type="uint8"/>
    <field name="uplinkBytesPerS" id="4" type="int64"/>
    <field name="cacheBytes" id="5" type="int64"/>
    <field name="habits" id="6" type="Habits"/>
  </sbe:message>
  <sbe:message name="Renew" id="4" description="Extends a term, and frees the slot of a finished upload.">
    <field name="pledge" id="1" type="Pledge"/>
    <field name="spent" id="2" type="int32" description="A lease number, or -1."/>
    <field name="wantsAck" id="3" type="uint8"/>
    <field name="habits" id="4" type="Habits"/>
  </sbe:message>
  <sbe:message name="Ack" id="5" description="The shard's view of a term.">
    <field name="term" id="1" type="int64"/>
    <field name="standing" id="2" type="Standing"/>
    <field name="stampUs" id="3" type="int64"/>
    <field name="digest" id="4" type="int64" description="Of the shelves that the shard has on record for the box."/>
    <field name="patienceUs" id="5" type="int32" sinceVersion="1" description="How long an idle box may go on renewing without asking for an ack."/>
  </sbe:message>
  <sbe:message name="Stock" id="6" description="Shelves that the box holds.">
    <field name="term" id="1" type="int64"/>
    <field name="sequence" id="2" type="int32"/>
    <field name="page" id="3" type="int16" description="Counts from 0 through a full list; -1 for a change."/>
    <field name="usedBytes" id="4" type="int64"/>
    <field name="idle" id="5" type="uint8" description="The box has no Fill in hand."/>
    <group name="shelves" id="6">
      <field name="shelf" id="7" type="int32"/>
      <field name="titles" id="8" type="int32"/>
    </group>
  </sbe:message>
  <sbe:message name="Fill" id="7" description="Tells a box to complete a shelf.">
    <field name="term" id="1" type="int64"/>
    <field name="stampUs" id="2" type="int64"/>
    <field name="shelf" id="3" type="int32"/>
    <field name="evict" id="4" type="int32" description="The shelf to drop if there is no room, or -1."/>
  </sbe:message>
  <sbe:message name="Follow" id="8" description="Tells a box to relay a live rendition, or one segment, for the next few seconds.">
    <field name="term" id="1" type="int64"/>
    <field name="stampUs" id="2" type="int64"/>
    <field name="spread" id="3" type="int64" description="A segment, or a live rendition with the highest sequence number."/>
    <field name="keepFrom" id="4" type="int32"/>
    <field name="startAt" id="5" type="int32"/>
    <field name="last" id="6" type="int32"/>
  </sbe:message>
  <sbe:message name="Have" id="9" description="The segments that a relay holds.">
    <field name="term" id="1" type="int64"/>
    <field name="sequence" id="2" type="int32"/>
    <field name="spread" id="3" type="int64" description="A segment, or a live rendition with the highest sequence number."/>
    <field name="first" id="4" type="int32"/>
    <field name="held" id="5" type="int64" description="Bit n stands for segment first + n."/>
  </sbe:message>

  <!-- Viewer and shard -->
  <sbe:message name="Ask" id="10" description="Asks for sources. Padded to the size of the largest answer.">
    <field name="number" id="1" type="int64" description="Rises with every ask of a home."/>
    <field name="segment" id="2" type="int64"/>
    <field name="chunks" id="3" type="uint8"/>
    <field name="purpose" id="4" type="Purpose"/>
    <field name="flags" id="5" type="AskFlags"/>
    <field name="budgetUs" id="6" type="int32" description="How long the transfer should take at most."/>
    <field name="leaseUs" id="7" type="int32"/>
    <group name="avoid" id="8">
      <field name="box" id="9" type="int64"/>
    </group>
    <group name="reviews" id="10">
      <field name="review" id="11" type="Review"/>
    </group>
  </sbe:message>
  <sbe:message name="Answer" id="11" description="Grants leases, or none.">
    <field name="number" id="1" type="int64"/>
    <field name="track" id="2" type="uint8"/>
    <field name="flags" id="3" type="AnswerFlags"/>
    <field name="retryUs" id="4" type="int32"/>
    <field name="liveEdge" id="5" type="int32" description="The newest published segment, or -1."/>
    <group name="grants" id="6">
      <field name="box" id="7" type="int64"/>
      <field name="address" id="8" type="int64"/>
      <field name="term" id="9" type="int64"/>
      <field name="number" id="10" type="int32"/>
      <field name="expiresUs" id="11" type="int64" description="On the clock of the source."/>
      <field name="durationUs" id="12" type="int32" description="Counted from when the shard read the ask."/>
      <field name="chunks" id="13" type="uint8"/>
      <field name="bytesPerS" id="14" type="float"/>
      <field name="mint" id="15" type="int64"/>
      <field name="seal" id="16" type="int64"/>
    </group>
  </sbe:message>
  <sbe:message name="Report" id="12" description="A review that cannot wait for the next ask.">
    <field name="review" id="1" type="Review"/>
  </sbe:message>
  <sbe:message name="Stale" id="13" description="The ask was numbered too low, as after a restart with a wrong clock.">
    <field name="highest" id="1" type="int64"/>
  </sbe:message>

  <!-- Shard and origin -->
  <sbe:message name="Want" id="20" description="A shard asks for a share of the cap.">
    <field name="stampUs" id="1" type="int64"/>
    <field name="bytesPerS" id="2" type="int64"/>
    <field name="shard" id="3" type="int64" description="Its address in the directory, which is where the answer goes."/>
  </sbe:message>
  <sbe:message name="Share" id="21" description="Lends a share of the cap for a short while.">
    <field name="stampUs" id="1" type="int64"/>
    <field name="term" id="2" type="int64" description="Random for each start of the origin."/>
    <field name="originClockUs" id="3" type="int64"/>
    <field name="bytesPerS" id="4" type="int64"/>
    <field name="backlogUs" id="5" type="int32"/>
    <field name="capBytesPerS" id="6" type="int64"/>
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
