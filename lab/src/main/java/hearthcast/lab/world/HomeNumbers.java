package hearthcast.lab.world;

import hearthcast.lab.scenario.Event;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.scenario.Scenario.Area;
import hearthcast.lab.scenario.Scenario.BoxClass;
import hearthcast.lab.world.Dice.Use;
import java.util.ArrayList;
import java.util.List;

/** Numbers the homes: boxes region by region, then ordinary viewers region by region, then each event's crowd. */
final class HomeNumbers {
    /** In place of an event's number, for boxes and ordinary viewers. */
    static final int NO_EVENT = -1;

    /** A run of homes with consecutive numbers. */
    record Block(int first, int count, int region, int event) {}

    private final Dice dice;
    private final List<Block> blocks = new ArrayList<>();
    private final double[] classBelow;
    private final int boxes;
    private int homes;

    HomeNumbers(Scenario scenario, Dice dice) {
        this.dice = dice;
        List<Area> regions = scenario.regions();
        for (int region = 0; region < regions.size(); region++) {
            add(regions.get(region).boxes(), region, NO_EVENT);
        }
        boxes = homes;
        for (int region = 0; region < regions.size(); region++) {
            add(regions.get(region).viewers(), region, NO_EVENT);
        }
        for (int event = 0; event < scenario.events().size(); event++) {
            if (scenario.events().get(event) instanceof Event.Crowd crowd) {
                addCrowd(regions, crowd, event);
            }
        }
        List<BoxClass> classes = scenario.classes();
        double total = classes.stream().mapToDouble(BoxClass::share).sum();
        classBelow = new double[classes.size() + 1];
        for (int type = 0; type < classes.size(); type++) {
            classBelow[type + 1] = classBelow[type] + classes.get(type).share() / total;
        }
    }

    int boxes() {
        return boxes;
    }

    int homes() {
        return homes;
    }

    int firstBox(int region) {
        return blocks.get(region).first;
    }

    int region(int home) {
        return block(home).region;
    }

    Block block(int home) {
        int low = 0;
        int high = blocks.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (blocks.get(middle).first <= home) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return blocks.get(low);
    }

    /** Classes take their exact shares of each region, scattered over its numbers. */
    int boxClass(int box) {
        int region = region(box);
        int place = placeInClass(box, Event.ANY);
        int type = 0;
        while (place >= classStart(region, type + 1)) {
            type++;
        }
        return type;
    }

    int boxesOfClass(int region, int type) {
        return type == Event.ANY ? blocks.get(region).count : classStart(region, type + 1) - classStart(region, type);
    }

    /** The box's place, from 0, among its region's boxes of its own class or of {@link Event#ANY}. */
    int placeInClass(int box, int type) {
        Block block = block(box);
        int place = dice.shuffle(Use.CLASSES, block.region, box - block.first, block.count);
        return type == Event.ANY ? place : place - classStart(block.region, type);
    }

    private int classStart(int region, int type) {
        return (int) Math.round(classBelow[type] * blocks.get(region).count);
    }

    private void addCrowd(List<Area> regions, Event.Crowd crowd, int event) {
        if (crowd.region() != Event.ANY) {
            add(crowd.joins(), crowd.region(), event);
            return;
        }
        long viewers = regions.stream().mapToLong(Area::viewers).sum();
        long weight = 0;
        int placed = 0;
        for (int region = 0; region < regions.size(); region++) {
            weight += viewers == 0 ? 1 : regions.get(region).viewers();
            int upTo = (int) (crowd.joins() * weight / (viewers == 0 ? regions.size() : viewers));
            add(upTo - placed, region, event);
            placed = upTo;
        }
    }

    private void add(int count, int region, int event) {
        blocks.add(new Block(homes, count, region, event));
        homes += count;
    }
}
