package hearthcast.app.cli;

import hearthcast.client.directory.Listing;
import java.text.Normalizer;
import java.util.List;
import java.util.stream.Stream;

/** Unicode can spell one name in several ways, as macOS does with accents. They all mean the same title. */
final class TitleNames {
    interface Known<E extends Exception> {
        boolean has(String name) throws E;
    }

    private TitleNames() {}

    /** The spelling that is known, since earlier releases stored any, or else the one that keyboards give. */
    static <E extends Exception> String among(Known<E> known, String name) throws E {
        String composed = Normalizer.normalize(name, Normalizer.Form.NFC);
        List<String> spellings = Stream.of(name, composed, Normalizer.normalize(name, Normalizer.Form.NFD))
                .distinct()
                .toList();
        for (String spelling : spellings) {
            if (spellings.size() == 1 || known.has(spelling)) {
                return spelling;
            }
        }
        return composed;
    }

    static String in(Listing listing, String name) {
        return among(spelling -> listing.titleNamed(spelling) != null, name);
    }
}
