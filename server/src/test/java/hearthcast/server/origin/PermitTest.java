package hearthcast.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.common.io.Json;
import hearthcast.server.origin.Links.Permit;
import hearthcast.server.source.SourceAccess;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class PermitTest {
    private final Permit old = new Permit(access("old"), 1, List.of());
    private final Permit moved = new Permit(access("old", "second.example"), 2, List.of());
    private final Permit amended = old.withHeaders(access("new").headers());

    @Test
    void headersThatAnOriginWithOldUrlsTookJoinTheNewUrls() {
        Permit agreed = moved.mergedWith(amended);

        assertThat(agreed.access()).isEqualTo(access("new", "second.example"));
        assertThat(agreed.linkStamp()).isEqualTo(moved.stamp());
        assertThat(amended.mergedWith(moved)).isEqualTo(agreed);
        assertThat(amended.mergedWith(agreed)).isEqualTo(agreed);
        assertThat(List.of(old, moved, amended, agreed)).noneMatch(one -> one.isNewsTo(agreed));
    }

    @Test
    void aLaterPublishOutranksThem() {
        Permit published = amended.next(access("newest"));

        assertThat(amended.mergedWith(published)).isEqualTo(published);
        assertThat(amended.isNewsTo(published)).isFalse();
    }

    @Test
    void bothKindsAreStoredWholeAndAPublishersAsBefore() {
        assertThat(Json.MAPPER.valueToTree(old).propertyNames()).containsExactly("access", "stamp");
        for (Permit one : List.of(old, amended)) {
            assertThat(Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(one), Permit.class))
                    .isEqualTo(one);
        }
    }

    private static SourceAccess access(String token, String... otherHosts) {
        return SourceAccess.of(
                URI.create("http://first.example/"), List.of(otherHosts), List.of("X-Token: " + token), "");
    }
}
