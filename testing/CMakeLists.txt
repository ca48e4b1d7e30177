# Test infrastructure. No module of src/ may use it.

add_module(cpu_affinity USES base)
add_module(disk_server USES base device testing/cpu_affinity)
add_module(simulator USES base device format protocol node/api frontend tools/admin tools/fsck
           testing/disk_server LIBRARIES diskbound_node_operations)
add_module(local_cluster USES base format testing/cpu_affinity)
add_module(load_generator USES base client device testing/cpu_affinity testing/disk_server
           testing/local_cluster)
add_module(cli OBJECT USES base device cli testing/disk_server testing/simulator
           testing/local_cluster testing/load_generator)
