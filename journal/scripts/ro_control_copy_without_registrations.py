from lib import *
with Cluster('copy',size='96M',persistent=True) as c:
    write_file(c.mount_node('a')+'/f',b'data');c.kill_node('a')
    c.stop_server();c.start_server();c.stop_server();L=c.directory+'/lun';os.rename(L,L+'0')
    c.start_server();c.stop_server();shutil.copy(L+'0/segment-000',L)
    c.start_server();c.run_tool('fault','--initiator','r','--no-space');print(read_file(c.mount_node('r','ro')+'/f'))
