/** A cluster's own certificate authority, and mutual TLS that follows its rotations. */
@NullMarked
package hearthcast.common.tls;

import org.jspecify.annotations.NullMarked;
