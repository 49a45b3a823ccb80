package hearthcast.box.broadcast;

import hearthcast.publisher.upload.Claim;
import hearthcast.publisher.upload.EditionFence;
import java.io.IOException;
import java.util.List;

/** Terms and standbys as one publisher reaches them, by the rules of {@code OriginFence}. No origin here stops cleanly. */
final class StagedFence implements EditionFence {
    private final Staging stage;
    private final PublisherLine line;

    StagedFence(Staging stage, PublisherLine line) {
        this.stage = stage;
        this.line = line;
    }

    @Override
    public Claim claim(int title) throws IOException {
        return claim(title, 0);
    }

    @Override
    public Claim seal(int title) throws IOException {
        return claim(title, Integer.MAX_VALUE);
    }

    private Claim claim(int title, int leastTerm) throws IOException {
        List<StagedOrigin> keepers = line.toOrigins();
        int latest = StagedStore.latestTerm(keepers, title);
        if (!areAll(keepers)
                || latest == Integer.MAX_VALUE
                || keepers.stream()
                        .anyMatch(one -> !one.vouched.contains(title) || one.closedToClaims.contains(title))) {
            return null;
        }
        int term = Math.max(leastTerm, latest + 1);
        keepers.forEach(origin -> origin.raise(title, term, stage.nowMs()));
        return new Claim(term, StagedStore.newest(keepers, title));
    }

    @Override
    public boolean closeToClaims(int title, int term) {
        List<StagedOrigin> sure = line.toAnyOrigins().stream()
                .filter(origin -> origin.vouched.contains(title) && origin.term(title) == term)
                .toList();
        sure.forEach(origin -> origin.closedToClaims.add(title));
        return !sure.isEmpty();
    }

    @Override
    public boolean isRestarting(int title) {
        return false;
    }

    @Override
    public boolean isCurrentAtAllKeepers(int title) throws IOException {
        return areKeepersInReach(title) && !stage.control().isReplaced(title);
    }

    @Override
    public boolean areKeepersInReach(int title) throws IOException {
        return areAll(line.toOrigins());
    }

    @Override
    public boolean haveKeepersCrashed(int title) {
        List<StagedOrigin> keepers = line.toAnyOrigins();
        return !keepers.isEmpty() && keepers.stream().noneMatch(origin -> origin.vouched.contains(title));
    }

    @Override
    public void standBy(int title) throws IOException {
        line.toControl();
        stage.control().countStandbys(title, 1);
    }

    @Override
    public void standDown(int title) throws IOException {
        line.toControl();
        stage.control().countStandbys(title, -1);
    }

    @Override
    public int standbys(int title) throws IOException {
        line.toControl();
        return stage.control().standbys(title);
    }

    private boolean areAll(List<StagedOrigin> keepers) {
        return keepers.size() == stage.origins().all.size();
    }
}
