import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Has several builds' ShardBench take turns on one thread, a virtual second each, so that a noisy machine slows all alike.
 *
 * <p>Arguments: requests a second, seconds, the seed, and a class path for each build.
 */
public final class Turns {
    public static void main(String[] args) throws Exception {
        int seconds = Integer.parseInt(args[1]);
        List<Callable<Runnable>> warmUps = new ArrayList<>();
        for (String classPath : Arrays.copyOfRange(args, 3, args.length)) {
            List<URL> urls = new ArrayList<>();
            for (String entry : classPath.split(":")) {
                urls.add(Path.of(entry).toUri().toURL());
            }
            warmUps.add(() -> (Runnable) new URLClassLoader(urls.toArray(URL[]::new))
                    .loadClass("hearthcast.lab.bench.placement.ShardBench")
                    .getConstructor(int.class, int.class, long.class)
                    .newInstance(Integer.parseInt(args[0]), seconds, Long.parseLong(args[2])));
        }
        List<Runnable> benches;
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            benches = threads.invokeAll(warmUps).stream().map(Future::resultNow).toList();
        }
        System.out.println("scoring");
        for (int second = 0; second < seconds; second++) {
            benches.forEach(Runnable::run);
        }
        for (int at = 0; at < benches.size(); at++) {
            System.out.print("== build " + (1 + at) + "\n" + benches.get(at));
        }
    }
}
