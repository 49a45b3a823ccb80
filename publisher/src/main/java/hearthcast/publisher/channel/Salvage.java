package hearthcast.publisher.channel;

import hearthcast.client.index.Pages;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.publisher.dash.DashSalvage;
import hearthcast.publisher.hls.HlsSalvage;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/** Makes an index of what is left when some of its pages are lost. Its manifests have holes where those pages' segments were. */
final class Salvage {
    private Salvage() {}

    /** @param pages those that are left, by key */
    static TitleIndex of(TitleIndex head, int edition, Map<Long, byte[]> pages) throws IOException {
        Predicate<Piece> isLeft = page -> pages.containsKey(page.key(edition));
        Pages left = new Pages(
                head.pages().texts().stream()
                        .filter(page -> isLeft.test(page.piece()))
                        .toList(),
                head.pages().files().stream()
                        .filter(page -> isLeft.test(page.piece()))
                        .toList());
        TitleIndex rest =
                Pager.whole(head.with(head.playlists(), head.files(), head.notes(), left), edition, pages::get);
        Map<String, String> manifests = new HashMap<>(rest.playlists());
        BinaryOperator<String> mend = (path, text) -> TitleIndex.isMpd(text)
                ? DashSalvage.mend(path, text, rest)
                : HlsSalvage.mend(path, text, rest, head.pages());
        manifests.replaceAll(mend);
        Map<String, String> notes = new HashMap<>(rest.notes());
        notes.replaceAll((subject, text) -> subject.startsWith(TitleIndex.SEQUEL_NOTE)
                ? mend.apply(subject.substring(TitleIndex.SEQUEL_NOTE.length()), text)
                : text);
        return rest.with(manifests, rest.files(), notes, Pages.NONE);
    }
}
