/** How a home gets its identity, and keeps it. */
@NullMarked
package hearthcast.client.enrolment;

import org.jspecify.annotations.NullMarked;
