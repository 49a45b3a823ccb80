# N5: a late start's unread past was left out when another encoder took over

**Found by** a model's reading. A test had pinned the gaps.

**How it showed.** A publisher started on an hour of an event, and died while it read that. The spare listed the whole hour, and the recording had gaps for all that was unread.

**Cause.** A promise can be kept only from the encoder that it was made of.

**Fix.** If the adopted index has promises, and another encoder lists more than was read, the successor leaps to all of that listing, as it does when a window is lost. It awaits the old edition too, so whatever only that one has is joined.

**Not chosen.** Filling the promised places with the spare's segments needs a discontinuity that watchers have not counted. A new programme would make them reload.

**Cost.** A leap, and so control and a new edition. A standby tries that once, and then takes over as before. The join may repeat one moment. A title with an MPD keeps the gaps, since a leap stops ffmpeg's reader.

**Test.** `LongPastTest.butItsOwnPastTakesThePlaceOfOneThatWasLeftUnread`.
