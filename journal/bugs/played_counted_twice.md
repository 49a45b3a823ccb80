# A paused scheduler counted a home's savings twice

**Found by** model testers of the operator's tools and of what surrounds the programs, from the code.

**Cause.** A home sent a report again if its answer was late, and reports have no number.

**Fix.** A report that times out is taken as heard. One that is refused, or cannot connect, still goes into the next. Numbering them would need each scheduler to remember every home, and a home may send the repeat to another.

**Cost.** A report that is lost on the way without a refusal is never counted.

**Test.** `PlayedTest`, seen to fail first.
