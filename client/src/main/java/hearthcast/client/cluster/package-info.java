/** The file that describes a cluster, and the folder of configuration and keys that its servers start from. */
@NullMarked
package hearthcast.client.cluster;

import org.jspecify.annotations.NullMarked;
