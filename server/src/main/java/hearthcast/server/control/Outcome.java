package hearthcast.server.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;

/**
 * What a command came to.
 *
 * @param version of the first directory that shows it
 * @param value an id, for the commands that make one
 * @param refusal why nothing changed, or empty
 * @param ids for the command that makes several
 */
record Outcome(
        long request,
        long version,
        long value,
        String refusal,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Long> ids) {
    Outcome(long request, long version, long value, String refusal) {
        this(request, version, value, refusal, List.of());
    }
}
