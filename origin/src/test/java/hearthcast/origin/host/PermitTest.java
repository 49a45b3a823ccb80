package hearthcast.origin.host;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.common.io.Json;
import hearthcast.origin.host.Links.Permit;
import hearthcast.origin.source.SourceAccess;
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
    void onlyTheHeadersThatWereGivenJoinThem() {
        Permit stale = new Permit(with("X-Token: old", "X-Key: old", "X-Dropped: old"), 1, List.of());
        Permit fresh = new Permit(with("X-Token: old", "X-Key: new"), 2, List.of());
        Permit changed = stale.withHeaders(with("X-Token: new").headers());

        assertThat(fresh.mergedWith(changed).access().headers())
                .containsExactlyInAnyOrderElementsOf(
                        with("X-Token: new", "X-Key: new").headers());
        assertThat(changed.mergedWith(fresh)).isEqualTo(fresh.mergedWith(changed));
    }

    @Test
    void twoOriginsThatEachMissedTheOthersHeaderEndWithBoth() {
        Permit both = new Permit(with("X-Token: old", "X-Key: old"), 1, List.of());
        Permit one = both.withHeaders(with("X-Token: new").headers());
        Permit other = both.withHeaders(with("X-Key: new").headers());

        Permit agreed = one.mergedWith(other);

        assertThat(agreed.access().headers())
                .containsExactlyInAnyOrderElementsOf(
                        with("X-Token: new", "X-Key: new").headers());
        assertThat(other.mergedWith(one)).isEqualTo(agreed);
        assertThat(List.of(both, one, other, agreed)).noneMatch(each -> each.isNewsTo(agreed));
    }

    @Test
    void aHeaderThatWasReplacedIsNotKept() {
        Permit again = amended.withHeaders(access("newest").headers());

        assertThat(Json.MAPPER.writeValueAsString(again.mergedWith(amended))).doesNotContain("\"new\"", "\"old\"");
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

    private static SourceAccess with(String... headers) {
        return SourceAccess.of(URI.create("http://first.example/"), List.of(), List.of(headers), "");
    }

    private static SourceAccess access(String token, String... otherHosts) {
        return SourceAccess.of(
                URI.create("http://first.example/"), List.of(otherHosts), List.of("X-Token: " + token), "");
    }
}
