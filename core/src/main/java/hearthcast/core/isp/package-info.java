/** The operator's table from address prefixes to ISPs. Only servers hold it. */
@NullMarked
package hearthcast.core.isp;

import org.jspecify.annotations.NullMarked;
