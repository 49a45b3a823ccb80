/** What older platforms lack of the JDK, in as much as the box uses it. Each behaves as its original's Javadoc says. */
@NullMarked
package hearthcast.backport.standin;

import org.jspecify.annotations.NullMarked;
