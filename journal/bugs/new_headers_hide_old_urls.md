# `source-headers` made an origin's old URLs pass for new ones

**Found by** reading, as what [an earlier fix](lost_last_change_looks_healthy.md) had left.

**How it showed.** An in-place title got new URLs at one origin, which then fell silent. After `source-headers`, `apply` would retire it, though no other had those URLs.
By reading, the others turned healthy too, and their list of allowed hosts would replace the new one when that origin returned.

**Cause.** One stamp stood for two things: when the links changed, and when the headers did.

**Fix.** A permit whose headers are changed keeps the stamp of its links. Health and retirement go by that. Two origins agree on the permit of the newer links, with any headers that came after them.

**Not chosen.** Raising the stamp by only one for new headers. Two such changes at different origins would tie, and a returning origin would undo a new token.

**Test.** `OriginUploadsTest.newHeadersDoNotMakeOldUrlsNew`, seen to fail first, and `PermitTest`.

**Cost.** One more field in a stored permit, which is left out until its headers change.
