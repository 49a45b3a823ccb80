package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.RetiredKey;
import hearthcast.client.directory.ServerSettings;
import hearthcast.client.directory.Suspensions;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.auth.Key;
import hearthcast.server.control.ControlState.View;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What an operator expects of a list of commands: each in turn, on one control that was never restored. */
final class LastCommands {
    private final Map<String, Object> values = new HashMap<>();
    private final Map<String, Object> sinceRestore = new HashMap<>();
    private final Map<Integer, String> names = new HashMap<>();
    private final List<Integer> playable = new ArrayList<>();
    private final Set<Integer> purged = new TreeSet<>();
    private final List<Key> used = new ArrayList<>();
    private final Set<Key> stolen = new HashSet<>();
    private final Set<Key> retired = new HashSet<>();
    private String template = "";

    void set(String what, Object value) {
        values.put(what, value);
        sinceRestore.put(what, value);
    }

    void onRestore() {
        sinceRestore.clear();
    }

    void setDefaultFallback(String url) {
        template = url;
        ControlHistory.NAMES.forEach(name -> set("fallback " + name, url.replace("{title}", name)));
    }

    void begin(int id, String name) {
        names.put(id, name);
    }

    void publish(int id) {
        playable.removeIf(earlier -> earlier == id);
        playable.add(id);
    }

    void unpublish(String name) {
        playable.removeIf(id -> names.get(id).equals(name));
        values.put("fallback " + name, template.replace("{title}", name));
        values.put("popularity " + name, 0.0);
        sinceRestore.keySet().removeAll(List.of("fallback " + name, "popularity " + name));
    }

    void purge(String name) {
        unpublish(name);
        names.keySet().stream().filter(id -> names.get(id).equals(name)).forEach(purged::add);
    }

    void erase(int id) {
        purged.add(id);
    }

    /** A publish deletes the earlier uploads that it knows of. */
    void notePurged(View view) {
        view.pages().values().forEach(page -> purged.addAll(page.purged()));
    }

    void useKey(Key key) {
        used.add(key);
    }

    void retire(AdmissionKeys known) {
        known.masters().forEach((epoch, key) -> {
            if (epoch != known.epoch() && epoch != known.nextEpoch()) {
                retired.add(key);
            }
        });
    }

    void retireStolen(AdmissionKeys known) {
        known.masters().forEach((epoch, key) -> {
            if (epoch != known.epoch() && epoch != known.nextEpoch()) {
                stolen.add(key);
            }
        });
        known.retired().forEach(key -> stolen.add(key.master()));
        stolen.addAll(used.subList(0, used.size() - 1));
    }

    void assertInForce(View view, List<Long> homes) {
        Map<String, Object> shown = shown(view, homes);
        Map<String, Object> expected = new HashMap<>(values);
        for (String name : ControlHistory.NAMES) {
            List<Integer> editions = playable.stream()
                    .filter(id -> names.get(id).equals(name) && !purged.contains(id))
                    .toList();
            expected.put("playable " + name, new TreeSet<>(editions));
            if (editions.isEmpty()) {
                expected.keySet().removeAll(List.of("fallback " + name, "popularity " + name));
            } else {
                expected.put("listed " + name, editions.getLast());
            }
        }
        expected.put("purged", purged);
        assertThat(shown).containsAllEntriesOf(expected);

        AdmissionKeys keys = view.settings().keys();
        assertThat(keys.masters().get(keys.epoch())).as("the key in use").isEqualTo(used.getLast());
        assertThat(keys.masters().values()).as("accepted keys").noneMatch(retired::contains);
        assertThat(keys.masters().values()).as("accepted keys").noneMatch(stolen::contains);
        assertThat(keys.retired()).map(RetiredKey::master).as("kept keys").noneMatch(stolen::contains);
    }

    /** Of titles, only what is said of those that are listed. */
    void assertInForceSinceRestore(View view, List<Long> homes) {
        Map<String, Object> shown = shown(view, homes);
        Map<String, Object> expected = new HashMap<>(sinceRestore);
        expected.keySet().retainAll(shown.keySet());
        assertThat(shown.entrySet()).containsAll(expected.entrySet());
    }

    /** All that users can see. */
    static Map<String, Object> shown(View view, List<Long> homes) {
        Map<String, Object> shown = new TreeMap<>();
        ServerSettings settings = view.settings();
        Collection<CatalogPage> pages = view.pages().values();
        for (String name : ControlHistory.NAMES) {
            Set<Integer> editions = new TreeSet<>();
            pages.stream()
                    .flatMap(page -> page.replaced().values().stream())
                    .filter(title -> title.name().equals(name))
                    .forEach(title -> editions.add(title.id()));
            Title listed = listed(view, name);
            if (listed != null) {
                editions.add(listed.id());
                shown.put("listed " + name, listed.id());
                shown.put("popularity " + name, listed.popularity());
                shown.put(
                        "fallback " + name,
                        pageOf(view, listed.id()).fallbacks().getOrDefault(listed.id(), ""));
            }
            shown.put("playable " + name, editions);
        }
        shown.put(
                "purged",
                new TreeSet<>(
                        pages.stream().flatMap(page -> page.purged().stream()).toList()));
        shown.put(
                "drafts",
                new TreeSet<>(pages.stream()
                        .flatMap(page -> page.drafts().keySet().stream())
                        .toList()));
        homes.forEach(
                home -> shown.put("revoked " + home, settings.keys().revoked().contains(home)));
        settings.spec()
                .regions()
                .getFirst()
                .schedulers()
                .forEach(one ->
                        shown.put("drained " + one.name(), settings.drained().contains(one.name())));
        Set<Long> suspended = Suspensions.in(view.pages().values().stream());
        homes.forEach(home -> shown.put("suspended " + home, suspended.contains(home)));
        shown.put("token key", settings.tokenKey());
        shown.put("tokens only", settings.tokensOnly());
        shown.put("cap", settings.cap().bytesPerS());
        shown.put("peer upload", settings.peerUpload());
        shown.put("left out", settings.leftOutPpm());
        shown.put("token", settings.keys().enrolmentTokenHash());
        shown.put("servers", settings.spec());
        shown.put("accepted keys", settings.keys().masters());
        shown.put(
                "kept keys",
                settings.keys().retired().stream().map(RetiredKey::master).toList());
        return shown;
    }

    static Title listed(View view, String name) {
        List<Title> listed = view.pages().values().stream()
                .flatMap(page -> page.titles().values().stream())
                .filter(title -> title.name().equals(name))
                .toList();
        assertThat(listed).hasSizeLessThan(2);
        return listed.isEmpty() ? null : listed.getFirst();
    }

    static CatalogPage pageOf(View view, int id) {
        return view.pages().getOrDefault(id / CatalogPage.IDS, CatalogPage.EMPTY);
    }
}
