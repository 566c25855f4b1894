# Where the time of the main job goes

## Question

How long does a whole rebuild of 7.68 TB take under the main load on local drives, and what does it wait for? The run needs 32 CPUs and 60 GiB for about two hours, with nothing beside it, so it gets a machine of its own.
